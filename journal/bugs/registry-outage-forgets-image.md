# A registry's outage gave a final 400, and deleted an image's record

**How it showed.** A proxy's 404 or 403, a page about maintenance and a name missing from DNS each did so (`registry_outage_forgets_image`).

**Cause.** Every error that was not known to be an outage counted as a withdrawal.

**Mend.** Only a 401, 403 or 404 with an OCI error body withdraws an image, and a failed `HEAD` is confirmed with a `GET`. A page is not taken for a manifest.
A withdrawal is written as a record, so that no other collector brings the image back in an outage.

**Test.** `TestOnlyItsRegistryWithdrawsAnImage`.

**Cost.** If a token server refuses an old password with a body of its own kind, that password kept the image that it had already pulled, which was [mended later](refused-password-keeps-its-images.md).

**Attacked by a non-author.** With the store down too, a collector that had restarted took a proxy's 404 for a name that was never pulled, and gave a final 400. Now that is retryable (`TestAnOutageIsNotFinalWhileTheStoreCannotSayWhatWasPulled`).

**Another tried 17 kinds of outage**, and three gave a final 400: a gateway's 404 whose body had the form of an OCI error, and a manifest's type on a body that was empty or was a page. By reading, so did a 403 for too many pulls.
Now a 404 withdraws only with a code that registries use for that, such a 403 does not, and a body must parse whatever its type. The test has four new cases that failed without this.
The cost is that a tag that is deleted from a registry with codes of its own goes on running, as last seen. Answers with a digest in their headers are still believed.
