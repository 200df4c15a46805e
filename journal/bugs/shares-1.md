# shares-1: an orderly restart lost a few datagrams in flight without an event

**Found by** a model tester. With 100 datagrams a second on a loss-free link, 3 restarts of the spacecraft lost 4 uplink datagrams and gave no event.

**Cause.** The sender forgot its unconfirmed datagrams when its path ended, which a restart of the peer also causes. From reading: a stopping spacecraft neither waited for its last datagrams nor stopped its link,
both kinds of node exited before their last events were committed or saved, and a leader sent datagrams to a device's gateway although that had stopped.

**Fix.** Unconfirmed datagrams are kept until a receipt or the end of their session. A spacecraft drains its datagrams and stops its link. A gateway announces that its edge has closed,
and a datagram for a silent or announced gateway gets `unreachable`. Both wait for their last datagrams and events. Afterwards 3 restarts lost 7, with 50 events.

**Failed attempt.** The changes to the shutdown alone left those 4 without an event.

**Tests.** `TestDatagramInFlightIsReportedIfTheSessionEndsAfterItsPath` (link), `TestDatagramForADeviceOfAStoppedGatewayHasAnEventBeforeShutdown` (shard).

**Cost.** A shutdown takes 0.3 s longer on a gateway with peers, and up to 1 s longer on a spacecraft that is sending datagrams. Datagrams in flight at LOS get `outcome_unknown` if their session ends before the next receipt.
For 3 s after its announcement, a restarted gateway's devices get no datagrams from other gateways.
