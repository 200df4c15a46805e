# files2-1: a payload that is off during passes never freed its outbox

Found by a model tester. The [transfer queries](../transfer-queries.md) caused it, so release 0.4 did not have it.

**Symptom.** A payload ran only between passes. After three passes the ground had all its files, and all were still on board.

**Cause.** A restarted agent needs an answer before each removal, and that reached only an open connection.

**Fix.** After 5 s without an answer, or at once behind such a query, the agent records the query and sends its FIN. The spacecraft, also one of 0.4, then keeps the stream, and puts the answer in its receipt.
The gateways' leader sends the FIN of each stream to that port, after any answer (`Stream.IsAnsweredByLeader`, not set while a gateway runs 0.4). The next agent asks again, and uses the kept answer only if it gets none in 5 s.

**Test.** `TestPayloadThatIsOffInEachPassFreesItsOutbox`, `TestPresentAnswerPrecedesAnEarlierOne`, `TestQueryThatHasEndedIsAnsweredBeforeTheFIN`.

**Cost.** Such a payload deletes a file one pass later than with 0.4. It acts on the answer of a past pass, so a restore since then loses the file, as it would if the payload had been on in that pass. Each report takes one more commit.
