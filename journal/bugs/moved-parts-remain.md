# moved-parts-remain: a stored file's parts stayed in the bucket

**Found by** an intermittent failure of `TestFileAboveTheDownlinkShareReachesBucketAcrossLeaders`. On busy cores it recurred in 1 of 4 runs: three of five parts were removed, and two stayed.

**Cause.** A gateway runs an exporter only while the customer has bytes in the inbox, and checks that every 500 ms. Freeing the file's last stream therefore cancelled the removal of its moved parts, which follows.
Reading the code showed a second fault. A new leader finished parts before it had listed the moved ones. If its predecessor had died between storing a file and the event, it took the inbox's parts for repeats, and published no `stored` event.

**Fix.** Finishing a stored file has its own timeout of 10 minutes, and outlives the exporter. An exporter lists the moved parts as soon as it meets its first part.

**Test.** `TestNewCollectorReportsTheFileAndRemovesItsMovedPart` (inbox).

**Cost.** At most one more listing for each exporter that meets a part. If the gateway dies during the removal, or the store fails it, the rest of the parts take space until that spacecraft's next file in parts.
