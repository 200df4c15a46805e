# upkeep-7: after an override, a delivered command runs again once its tombstone is evicted

**Found by** a model tester of the operator's tools. A command ran while the surviving gateway was down, and 66,000 more streams finished. After the override it ran again, and was reported `delivered`.

**Cause.** The fix of ops-2 asks a spacecraft process to open a stream because it remembers those that it has closed. It remembered only the last 65,536, and took an evicted one for one that it never saw.

**Fix.** The tombstones are a bitmap that loses no member. At 2^18 words of 64 streams it evicts its lowest word, and from then on counts every number up to that word as closed.
A bound that applies only after an override was rejected: staged segments reach custody without their fence, and a bound on the old set would have refused any stream that waits behind 65,536 others.
The link's tombstones already distrust openings older than an evicted close, and the offerer's evicted entries only delay a connection.

**Test.** `TestClosedStreamIsNeverOpenedAgain`.

**Cost.** At most 4 MiB of words on board. A stream that is still untransmitted when 2^18 later words have a closed stream, which takes about 16 million streams to one spacecraft process, is not delivered. A spacecraft of 73b1aa6 keeps the bug.
