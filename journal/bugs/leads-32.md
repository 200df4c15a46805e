# leads-32: one customer's reservations took a small disk from the others

**Found by** a model tester who followed earlier testers' leads. One customer reserved 767 MiB and sent nothing, and another's file of 200 kB got `disk_full`.

**Cause.** Disk space went to whoever came first.

**Fix.** An eighth of the space is split into equal guaranteed shares. Held bytes of both directions, credit and reservations count.

**Test.** `TestReservationsLeaveOtherCustomersTheirShareOfTheDisk` (shard).

**Cost.** With several customers, one can use up to an eighth less of a disk.
