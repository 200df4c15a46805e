# stress-7: one customer's datagrams got another's commands refused

**Found by** a model tester of full queues. With 195,000 datagrams of one customer waiting, another was refused with `queue_full` at 70 datagrams or 206 commands.

**Cause.** The node's index had one limit for all, and guaranteed only 16 KiB. Datagrams and each stream's first extent counted alike.

**Fix.** Each customer has two accounts on the node, for extents and for datagrams. One may hold twice as much as the budget has free. A stream's first extent is not counted, and a reserved upload is not refused midway.

**Test.** `TestDatagramsFillOnlyTheirOwnCustomersIndex` (shard).

**Cost.** The budget is 72 MiB instead of 48, so that one account still gets 48 MiB.
