# Two failures of an S3 store gave no error

**Who found it.** A model that compared the code with its S3 library's source.

**How it showed.** By reading, and then against a mock. A listing whose context ended between two pages looked whole. A copy that failed inside a 200 was reported as an address that leads to another store.

**Cause.** The library's iterator ends with no error once its context has, and its copy looks only at the status.

**Fix.** A listing checks its context last. A copy counts only if its answer has an ETag.

**Tests.** `TestAListingThatIsCutShortFails`, `TestACopyThatFailsInsideA200IsNotAnotherStore`.

**Cost.** None.
