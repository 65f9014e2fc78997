# A Dockerfile's line ends changed its build

**Found by** a model that tried files as editors save them.

**How it showed.** With lone carriage returns, `.dockerignore` hid nothing. A heredoc of `COPY` kept each CRLF.

**Cause.** Only a `RUN`'s heredocs were converted.

**Fix.** The Dockerfile and `.dockerignore` are converted once, before they are read.

**Tests.** `TestEveryKindOfLineEndGivesTheSameBuild`.

**Cost.** A heredoc cannot hold a CRLF.
