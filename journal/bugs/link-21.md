# link-21: an idle uplink-only pass at 9.6 kbit/s stops delivering

Found by a model tester of the link. It followed a change of leader.

**Cause.** Hellos, the only keepalive of a one-way hop, backed off to 25 s, and the spacecraft forgot the hop after 13.75 s.

**Fix.** A one-way hop's hellos back off to 3 s at most, or two frames' airtime.

**Test.** `TestIdleUplinkOnlyPassKeepsItsHop`.

**Cost.** More hellos on slow uplink-only passes.
