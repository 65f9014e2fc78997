# A failed `bpf` call closed another file

**How it showed.** By reading. If the kernel refused one of the maps that limit a sandbox's memory, the worker closed descriptor 0.

**Cause.** The call returned 0 with its error, and its caller closes what it was given before it looks at the error.

**Mend.** It returns -1.

**Test.** `TestAFailedCallGivesNoDescriptor`, which fails without the mend.

**Cost.** None.
