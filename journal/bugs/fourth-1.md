# fourth-1: an unreadable block on board blocked later downlink streams

**Found by** a model tester of the storage and link fixes. A regression of the fix of [ledger-4](ledger-4.md).

**Symptom.** While reads of one log segment gave EIO, two later, readable streams of 8 MB did not arrive in 15 s of a pass at 50 Mbit/s. Only a small stream did, which has another class.

**Cause.** The link releases a class's streams oldest first, up to a horizon. The unreadable stream's released bytes never left, so they filled that horizon until they expired. Before ledger-4, the stream failed after 5 s.

**Fix.** The shard tells the link of a failed read (`LinkStream.IsUnreadable`). On board, that stream's released bytes then do not count toward the horizon, and no more of it is released. Its read is still repeated.

**Test.** `TestUnreadableStreamOnBoardDoesNotBlockLaterStreams` (link), `TestLinkIsToldOfAFailedReadUntilItGetsBytes` (shard).
On the executables, with EIO injected by strace into 1 stream of 8 MB, 8 of 900 kB or 40 of 3 kB, the later streams arrived during the errors, and the others once, after them.

**Cost.** Later downlink streams overtake the unreadable one.

For the uplink, whose streams connect in order, see [pages-2](pages-2.md).
