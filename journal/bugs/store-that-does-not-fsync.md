# SeaweedFS does not fsync unless its operator says so

**Found by** a model that listed the documents' conditions. Results that such a store has confirmed can be lost with its power.

**The proposed fix** was to ask for an fsync with each write. S3 has no such request. In the source of the SeaweedFS that the tests build, the S3 gateway's puts and copies take the flag only from the filer's answer
(`weed/s3api/s3api_object_handlers_put.go`), and from nothing that a client sends. So it stays [a step of the set-up](../../docs/operations.md#the-store), and a condition on every store.

**A create with a key and no `date`** was listed with it. If that is delayed for longer than the retention, it runs its key again. To require a date would break every program that creates over plain HTTP as documented, so that was not done. Both clients send one.
