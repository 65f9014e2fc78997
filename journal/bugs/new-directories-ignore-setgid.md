# A build's new directories did not inherit from a setgid parent

**Found by** a model that compared builds with BuildKit 0.35.1.

**How it showed.** Below a directory with the mode 2775, `WORKDIR` and `COPY` made directories of the group 0, without that bit.

**Cause.** A collector writes them as entries of a layer, and BuildKit calls `mkdir`.

**Fix.** They get the bit, and the group unless an owner is named or an archive implies them. The first fix had those and a mount's parents wrong, as the same model found.

**Test.** `TestDockerfiles`, in the case "a new directory inherits from one that is setgid".

**Cost.** Cached `COPY` steps, and the steps after them, are made once more.
