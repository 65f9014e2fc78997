# A sweep can delete an expired tag that is being built again (open)

**Found by** a model that reviewed the design. `sweep_deletes_a_tag_that_is_built_again` is expected to fail.

**Cause.** A sweep reads an expired record and then deletes it, and the store has no conditional deletion.

**Not tried.** Such a record could be doomed first, as a layer is. That would cost each step of a build one more read.
