# A large attribute makes a snapshot fail (open)

**Who found it.** A model that compared the code with ext4's limits.

**How it showed.** On a real cluster a program gave a file an attribute of 4,040 bytes. Its snapshot got 400, with the reason. Nothing was lost, and the sandbox ran on.

**Cause.** A layer takes 4,000 bytes, so that a fork's write can copy the file to its scratch disk beside the overlay's own attributes. A new file on that disk has none of those.

**What is left.** No fix was tried. A higher limit would move the failure to a fork's first write. The filter on system calls sees one attribute at a time, so it cannot hold their sum to the lower one.

**Test.** `large_attribute_refuses_a_snapshot`, which is expected to fail.
