# link-10: after a handover from a fast downlink, a slow pass carries nothing

Found by a model tester of the link. A command was not delivered in 99 s.

**Cause.** The radio's queue of 60 ms at 50 Mbit/s takes 312 s at 9.6 kbit/s, and acknowledgements waited behind it.

**Fix.** The simulated radio and the adapter discard their queue when the rate falls below a sixteenth. The modem interface requires that.

**Test.** `TestHandoverFromABusyDownlinkToASlowStation`.

**Cost.** The discarded frames are sent again. Other radios must follow the rule.
