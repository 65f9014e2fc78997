# A mirror took a tag back

**Who found it.** A model that tested the operator's tools.

**How it showed.** `mirror_takes_a_tag_back`. Sandboxes had the old image, the new one while a lagging mirror was down, and then the old one again.

**Cause.** Answers were ordered by when they were given, and a mirror's late answer can be old news.

**Fix.** When a mirror differs from the last answer, the registry decides. A name's record says who gave that answer. If the registry cannot be asked, only that same mirror may move the tag, so a cluster that reaches nothing but its mirror still follows pushes.

**Test.** `TestAMirrorThatLagsDoesNotTakeATagBack`.

**Cost.** One `HEAD` to the registry for each check in which a mirror differs, which takes up to 10 s if the registry is silent. Records have one more field, and old ones are read as they are.
