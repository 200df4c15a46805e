# tunnels2-1: a delivered request's reply is reset without an event

- **Found by:** `TestScenariosKeepPromises/quorum-loss` on a starved machine. A model tester reproduced it, also on release 0.4.
- **Symptom:** A pull with a lifetime of 5 s ended `delivered`. Its client got a RST at offset 0 of the reply, and no event.
- **Cause:** The payload acknowledged the request and its FIN at about the deadline. The cut was committed on board before that ACK. The ACK made the outcome `delivered`, but the edge still obeyed the cut. The ground took its RST for the payload's own abort.
- **Reproduction:** Three starved runs of the scenario did not show it. Pulls 10 ms apart do, if their deadlines fall at the start of a pass (4 of 300, and 5 of 480), or in a pause of the spacecraft.
  The checker reports only those without an `unconfirmed` event, which needs a lost quorum too: 1 or 2 of 504, in each of three runs.
- **Fix:** A cut that comes after the payload's ACK of the FIN ends nothing, whichever is committed first. The edge ignores it unless the reply is cut too, and the committed ACK clears it for a restarted edge.
  An event for the lost reply was rejected: the reply need not be lost, and it would change the replay of 0.4's logs. A spacecraft of 0.4 keeps the bug until its update.
- **Test:** `TestReplyContinuesIfTheCutOfItsRequestComesTooLate`, `TestCommittedACKOfTheFINEndsACutOnBoard`.
- **Not explained:** D1. Its replies stalled until the drain ended, while this one is reset at once.
