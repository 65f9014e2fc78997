# An outage in a download said that the image did not exist

**Who found it.** A model that tested the operator's tools.

**How it showed.** `outage_in_a_download_says_the_image_does_not_exist`. A registry went down behind its proxy during a fetch, and 48 creates got a final 400.

**Cause.** The look-up of a tag told a proxy's page from the registry's refusal. The download went by the status alone.

**Fix.** After a download fails for good, the collector looks the name up again. If that shows an outage, the failure is one too. This also covers a page that comes with 200, and a name that has left DNS. An outage can end between the two requests, so the image is blamed only if all of that happens twice.

**Test.** `TestAProxysPageInADownloadIsAnOutage` and `TestAnOutageThatEndsWithItsDownloadIsNotTheImagesFault`.

**Cost.** A bad layer is fetched twice before it is refused, with two more look-ups, and its name then rests twice as long.

**What failed.** The first fix took every refusal of a blob that had no OCI error for an outage. Three tests showed that a registry which really lacks a blob was then retried until the client gave up.
