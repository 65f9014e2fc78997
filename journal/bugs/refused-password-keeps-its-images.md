# A password that had been refused kept its images

**How it showed.** It was found by reading, and then shown by the test below. A token server refused an old password with a body of its own kind, and that password went on getting the image.

**Cause.** Only a refusal with an OCI error in its body withdrew an image, so that a proxy's page could not.

**Mend.** Any 401 to a caller with a password withdraws the image from that password. Other callers keep it.

**Test.** `TestAnyRefusalOfAPasswordWithdrawsItsImage`.

**Cost.** A registry that refuses good passwords with 401 during an outage gives their callers 400 until it takes them again.

**Attacked by a non-author.** Only by reading, which found nothing.
