# handover-3: datagrams and receipts stayed on a replaced station

The fix of [streams-5](streams-5.md) was incomplete.

**Found by** a model tester of handovers.

**Symptom.** With 90 % loss at the first of two stations, an upload moved to the second, but none of 100 datagrams arrived.

**Cause.** A station reported itself selected until a feedback message revoked that, and this message waits behind the repairs of its lane. With two such reports, the leader kept its preferred station as the session's carrier.

**Fix.** A station whose latest acknowledgement says that it is on standby does not report itself selected.

**Test.** `TestDatagramsLeaveAReplacedStation` (0 to 3 of 100 before, 100 after, with six seeds). With separate processes, all 100 arrive.

**Cost.** None known.
