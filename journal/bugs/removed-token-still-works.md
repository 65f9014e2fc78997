# A token that was removed still worked

**How it showed.** `renewal_restores_removed_token`: a renewal put the first token back in `token-hashes`. `commented_token_hash_still_admits`: `# HASH` was read as two entries.

**Cause.** A renewal made the whole directory again, from `client/token`. The list was split at any white space, and nothing was checked.

**Mend.** A renewal replaces only the key and the certificate. The list is written only for a token that has just been drawn, and a missing `scheduler` directory is refused
with what to do. The list is read by lines: comments are skipped, and any other line that is not a hash, or a list with none, stops the scheduler.

**Test.** `TestARemovedTokenStaysOutAfterARenewal` and `TestTheListOfTokensIsReadByLines`.

**Cost.** To renew, an operator removes `cert.pem`, and not the directory.
