# A stranger learned that a snapshot was deleted

**Who found it.** A model that tested tenants.

**How it showed.** `stranger_learns_of_a_deleted_snapshot`. A create in another tenant's snapshot got 400, "has been deleted", and not 404.

**Cause.** A create checked the tenant last, and only if the snapshot had an image. So it also told of snapshots that were lost, expired or being read.

**Fix.** A create checks the tenant first, with the function that the other calls on snapshots use.

**Test.** `TestTenants`.

**Cost.** A create in a snapshot that has no image may cost one look-up of its sandbox.
