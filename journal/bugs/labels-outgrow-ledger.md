# Labels took a replica past its documented memory

**How it showed.** `labels_outgrow_ledger`. With four short labels, 1.53 million records held 883 MiB.

**Cause.** Each sandbox had a Go map.

**Mend.** Labels are kept encoded, and decoded for a read.

**Test.** `TestLabelsTakeLittleMoreThanTheirBytes`.

**Cost.** A status with labels is decoded each time. operations.md now counts labels.

**Attacked** by a non-author, who saw the test fail with a map for each sandbox: 459 bytes each, where it allows 300.
