# Reads that wait for the store hold up an image's other sandboxes (open)

**Found by** a model that attacked images. `waiting_reads_hold_up_an_image` shows it, and is expected to fail.

**How it shows.** With the store down, one sandbox had 200 reads waiting. Another's command, which needed only what the worker had, did not end. With 20 reads it did.

**Cause.** An image has one loop device on each worker, and that takes 128 requests at once.

**Not fixed.** New creates there are refused meanwhile. No other fix was built. A device for each sandbox would end the sharing of the page cache, and to fail the waiting reads would lose every sandbox on that mount.
