# Four small images killed a collector

**How it showed.** Four images of 75 KiB, with nothing but deep directories, took a collector past 1 GiB again and again (`small_images_kill_collector`).

**Cause.** Each of four conversions had its own 512 MiB.

**Mend.** Only one tree at a time may grow past 64 MiB. The same case now peaks at 568 MiB.

**Test.** `TestOnlyOneTreeIsLarge`.

**Cost.** Images of over about 200,000 files are converted one at a time. A child process for each conversion would bound memory exactly, and was not tried.

**Attacked by a non-author.** Only by reading, which found nothing.
