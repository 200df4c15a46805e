# users-5: `receive` deleted a part that was being moved into `.passvpn-parts`

**Found by** a model tester of the clients.

**Symptom.** A user merged two destinations while `receive --follow --remove` ran. It removed the half-written part, of which no other copy remained.

**Cause.** `copyParts` took every truncated part for a copy that the agent sends again.

**Fix.** A moved part is removed only when its file is stored or abandoned. The collector omits an incomplete one, so that another copy can replace it.
It uses it again once its length changes. `receive` also reads it again at each poll, because a copy may preallocate the file.

**Test.** `TestIncompleteMovedPartIsKeptUntilItsFileIsStored`.

**Cost.** A part that the agent truncated stays until its file is complete, and `receive --follow` reads its up to 16 MiB at each poll.
