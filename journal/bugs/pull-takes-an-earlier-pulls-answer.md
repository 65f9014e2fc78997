# A pull gave the image from before a push

**How it showed.** A pull that came 2 s after a push got the old image, because another pull had been abandoned just before (`pull_after_abandoned_pull_gives_old_image`).
So did any pull within a second of a tag's last check. For up to 5 minutes after a bad image had failed to convert, a pull did not see the push that mended it.

**Cause.** Clients wait for a pull by asking again and again. A collector could not tell a caller that came back from a new one, so it guessed from the time.

**Mend.** A pull says how long ago it began (`waited_s`), and only a check that began after that answers it. The guesses are gone.
A caller that does not say is kept waiting until the registry has been asked. The rest after a failed conversion is now for that digest, and not for the name.

**Test.** `TestAPullIsNotAnsweredFromTheCheckOfAnEarlierOne`, `TestAPullSeesAPushThatMendsABadImage` and `TestAPullThatDoesNotSayWhenItBeganWaitsForTheRegistry`.

**Cost.** Two requests have a new field. Every pull costs the registry a `HEAD`, up to ten a second for a name, where it was one. Over plain HTTP, a pull can take 30 s whatever its `wait_s`.

**Attacked by a non-author.** Only by reading, which found nothing.
