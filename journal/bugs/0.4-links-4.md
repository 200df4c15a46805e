# links-4: a late TCP handshake kept the position of its SYN

- **Found by:** a model, as the remainder of passes-8.
- **Symptom:** In a gap, a connection that was confirmed 5 s after a later one still preceded it.
- **Cause:** Only API streams took their position at their first use, because after a change of leader two timely confirmations can commit in the other order.
- **Fix:** When a handshake misses its 3 s, the edge sends the new command `OrderByFirstUse`. The stream is then ordered like one of the API.
- **Test:** `TestLaterConnectionOvertakesALateHandshakeInAGap`, in `edge` and in `shard/server`.
- **Cost:** One more commit for each such handshake, once no gateway runs 0.4.
