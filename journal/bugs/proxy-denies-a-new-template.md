# A second proxy denied a new template for a second

**Found by** a model that tested builds, by reading.

**How it showed.** A proxy that had just been asked for a name went on taking it for Docker Hub's image, after another proxy's first build of it had returned.

**Cause.** It kept "there is none" as long as it keeps a template, and a build waits only when it moves a tag.

**Fix.** That answer serves only the calls that had arrived before it was asked for.

**Test.** `TestATemplateIsFoundAsSoonAsAnotherProxyHasBuiltIt`.

**Cost.** Creates by a bare name of Docker Hub's each wait for a look-up in the store, which those that arrive together share.
