# files-14: an outbox file above the downlink share stopped the customer's downlink

**Found by** a model tester of file transfers. With `receive --follow --remove` running, neither the file, a later file, a pull nor a listing arrived in 110 s.

**Cause.** Parts were freed only once the whole file was on the ground, which stops at the share.

**Fix.** The inbox leaves an eighth of the share to replies (stress-6). Once it is paused and has no complete file, its collector moves the waiting parts to `.passvpn-parts` in the destination, durably, and frees them. It joins them with the rest later. `receive --remove` and the gateways' bucket export both do so.

**Test.** `TestOutboxFileAboveTheDownlinkShareIsReceived` (cli), `TestMovedPartCompletesItsFileAfterARestart` (inbox), `TestFileAboveTheDownlinkShareReachesBucketAcrossLeaders` (on SeaweedFS).

**Cost.** Such a file needs up to twice its size in the destination, and a bucket's parts pass the gateway again. A key that may not delete leaves them there. Engineers who remove to different destinations can split a file's parts, and must then merge the directories. A collector that frees nothing cannot get such a file.
