# A failed write to a directory store destroyed the object that was there

**Found by** a model that read the code while it tested the operator's tools. It had no script.

**How it would show.** A pulled name's only record is rewritten every 10 s while it is in use. A full disk or a kill at that moment removed or emptied it, so the image did not run with its registry down. A reader could also meet it empty.

**Cause.** `Put` truncated the file, and removed it on failure.

**Fix.** It writes a temporary file and renames it. A call that has been given up on replaces nothing. Listings hide temporary files, and remove those that are an hour old.

**Tests.** `TestADirectoryKeepsTheOldObjectUntilTheNewIsWhole`, `TestADirectoryFreesWhatADeadWriterLeft`.

**Cost.** A rename for each object, and room for both versions during a write.
