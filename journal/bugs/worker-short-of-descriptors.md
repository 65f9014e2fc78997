# A worker that was short of descriptors panicked, or broke its programs

**How it showed.** A start with 16 destinations ended the worker (`worker_panics_short_of_descriptors`). With no fault, commands used up the `ulimit -n` that it had asked for (`commands_use_up_descriptors`).
A shortage reset a program's connection to a sound server (`short_worker_breaks_programs_network`).

**Cause.** The kernel drops a descriptor that does not fit, and nobody checked. Nothing bounded the sum of sandboxes' calls. The worker's own `EMFILE` was passed on as the destination's refusal.

**Mend.** Every frame that must have a descriptor is checked for one. Calls and connections into sandboxes share a budget, a third of what the slots leave, and are refused beyond it. A sandbox's listeners and dials wait for a descriptor.

**Test.** `TestAWorkerThatIsShortOfDescriptorsLives`, `TestCallsLeaveDescriptorsForStarts` and `TestAConnectionWaitsForTheWorkersDescriptors`.

**Cost.** Under the lowest `ulimit -n`, a worker has 42 calls at once. Under 20,000 it has about 1,600.

**Left.** The limit that a worker asks for does not cover images or destinations. A start that finds no descriptor is lost.

**A non-author's attack.** Under `ulimit -n 1024`, 70 slots ran 70 sandboxes with images and a command in each, on 614 descriptors. But there one sandbox's 128 connections are all that the worker allows, so a neighbour's waits until it reads `timeout`. That is open.
