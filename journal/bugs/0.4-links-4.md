# links-4: a late TCP handshake keeps the position of its SYN

Status: open.

- **Found by:** a model, as the remainder of passes-8.
- **Symptom:** In a gap, a connection that is confirmed 5 s after a later one still precedes it.
- **Cause:** Only API streams take their position at their first use, because after a change of leader two timely confirmations can commit in the other order.
- **Considered, not built:** The edge knows when a handshake has missed its 3 s, and could say so in a new field of the confirmation.
- **Test:** `TestLaterConnectionOvertakesALateHandshakeInAGap` is expected to fail.
