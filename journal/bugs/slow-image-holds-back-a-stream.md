# A slow registry held back a whole stream

**Found by** a model that tested the core. Scripts: `sdk_slow_image_holds_back_stream`.

**How it showed.** A plain create took 0.53 s beside one whose registry was silent, and 0.02 s alone.

**Cause.** All images of a batch were looked up before any create was placed.

**Fix.** Each is placed once its own image is known. It now takes 0.02 s.

**Tests.** `TestASilentRegistryHoldsBackNoOtherCreateOfAStream`.

**Cost.** A goroutine for each image of a mixed batch.
