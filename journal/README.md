# Design decisions

Each page records one decision: the problem, the options with their numbers, and what failed. A page describes the code of its time, and each number
below is that page's, under its conditions. [The manual](../README.md#documentation) describes the present, and [performance](../docs/performance.md) has the current figures.
[bugs](bugs) has one page for each bug that was fixed or attempted: its finder, cause, fix, test and cost. A status there is that of its time, and [known issues](../README.md#known-issues) lists the bugs that are open now. [Changed tests](changed-tests.md) reviews the tests that those fixes changed.

## Start here

These decisions shape everything else.

1. [TCP termination](tcp-termination.md): a byte is acknowledged only once it is replicated.
2. [Consensus](consensus.md): spacecraft share Raft groups, and all groups share one log.
3. [Scheduled routing](scheduled-routing.md): a route is a lease for one contact.
4. [Station staging](station-staging.md): a station runs the uplink from sealed segments, without the gateways.
5. [Downlink segments](downlink-segments.md) and the [recorder](recorder.md): a site caches the downlink, and only the gateways free it.
6. [One restart mechanism](one-restart-mechanism.md) and [one clock](one-clock.md): what keeps a command from running twice.
7. [Overload](overload.md) and [write ticks](write-ticks.md): a gateway shares its commits, and refuses what would wait.
8. [Blob store](blob-store.md): content is uploaded once, and the gateways do the rest.
9. [Frozen migration](frozen-migration.md): old data opens, although the live rules have one behaviour.
10. [Simulator](simulator.md): the production code runs in virtual time.

## The radio link

| Page | Decision | Main number |
|---|---|---|
| [Station staging](station-staging.md) | The station runs the pass from a spool of sealed segments | Field uplink yield: 0.88 to 0.984 |
| [Link transport](link-transport.md) | Paced selective repeat at the planned rate. Running it from the gateway was **replaced** by [staging](station-staging.md) | 93 % of the uplink, against BBR's 61 % |
| [Pass yield](pass-yield.md) | Save airtime at both ends of a pass. **Partly replaced** by [staging](station-staging.md) | Efficiency of a 15 s pass: 0.972 to 0.984 |
| [Uplink overhead](uplink-overhead.md) | Reports as differences, segments with parts, and a preload that any leader can use | Efficiency with 500-byte streams: 0.90 to 0.965 |
| [Unknown delivery](unknown-delivery.md) | After a silent station, continue for one pass, then repeat | A stream after a dead station: 4 kB to 6.2 MB |
| [Fast downlink](fast-downlink.md) | Request new losses while earlier repairs are in flight | Yield with hundreds of losses in a round trip: 0.68 to 0.99 |
| [Receive-only passes](receive-only-passes.md) | Reed-Solomon parity where there is no uplink. It has since moved into [the hop](station-staging.md) | Yield at 1 % loss: 0.007 to 0.857 |
| [Uplink assignment](uplink-assignment.md) | One order assigns the uplink, and stations store their standby windows | 0.98 of the uplink in an overlap without a backhaul, from about half |
| [Bytes in flight](uplink-in-flight.md) | One table of what was transmitted, and a receiver that keeps what follows a hole | After two faded uplink-only passes and a two-way one: 19.1 MB, from 4.1 |
| [Link encryption](link-encryption.md) | Noise KK with AES-GCM. [Staging](station-staging.md) added permits | Sealing a frame takes 0.63 to 0.70 µs |
| [Rekeying](rekeying.md) | Change keys by volume, without a pause | One key's limit lasted 84 s at 1.2 Gbit/s |
| [Fair scheduling](fair-scheduling.md) | Priority, then equal bytes for each customer | One stream gets 0.500 beside another customer's 100 |
| [Scheduled routing](scheduled-routing.md) | A route is a lease for one contact | 1,999 of 2,000 frames across a handover |
| [Forwarding deadline](forwarding-deadline.md) | Lock is a lease on the radio's clock | Late writes after a pause: 0, against 100 and 167 |
| [Modem adapter](modem-adapter.md) | The adapter keeps the queue, and fragments frames | 6.2 of a possible 7.0 kbit/s at 9,600 baud |
| [Modem feedback](modem-feedback.md) | Measure the modem's queue from echoes over the downlink | A modem at half speed stops 0.9 s after LOS, not 9.9 s or more |

## The ground network

| Page | Decision | Main number |
|---|---|---|
| [Node transport](node-transport.md) | A UDP session keyed by TLS, with TCP as the fallback | 48.8 Mbit/s at 300 ms and 2 % loss, against BBR's 8.4 |
| [Congestion control](congestion-control.md) | BBR's rate model under a ceiling that follows Cubic | 0.99 of a path with 2 % loss |
| [Transport wakeups](transport-wakeups.md) | One poller that coalesces reads and deadlines | 23 to 11 CPU-seconds for each GB on the field network |
| [Peers](peers.md) | Compare with TCP in WireGuard, and with HDTN, which wins the downlink in a backhaul outage | Yield at 300 ms and 2 % loss: 0.98 both ways, against at most 0.80 for TCP |
| [API over UDP](api-over-udp.md) | HTTPS over the edge's TCP, in UDP datagrams | 46.9 Mbit/s at 80 ms and 0.5 % loss, against Cubic's 2.6 |

## TCP at the edge

| Page | Decision | Main number |
|---|---|---|
| [TCP termination](tcp-termination.md) | Our own receiver, which acknowledges after the commit. gVisor's sender was **replaced** by [ours](tcp-sender.md) | 930 bytes for an idle connection |
| [TCP sender](tcp-sender.md) | A paced sender in a state machine without I/O | Downlink yield at 80 ms and 0.5 % loss: 0.15 to 0.98 |
| [SYN cookies](syn-cookies.md) | Send nothing that a listener could take for a stream's start | 3 of 10 queued commands had a wrong byte |
| [Connection order](connection-order.md) | Strict order for one port; only a silent port is overtaken | 15 of 15 runs valid, against 5 of 10 |
| [Connection pacing](connection-pacing.md) | Pace handshakes by the server's replies, and dial closed ports again | 20 of 20 commands reach Python's default server, against 7 |
| [Idle uploads](idle-uploads.md) | Hold back the last bytes, and send one every 20 s | 512 bytes cover a gap of 170 minutes |
| [Edge faults](edge-faults.md) | Fixes to rebuilds, takeovers and handshakes. Its order rule was **replaced** by [connection order](connection-order.md) | Resets after a restart: 19 of 160 runs to 0 |
| [Stream ends and stalled uploads](stream-ends-and-stalls.md) | Say when a FIN is unconfirmed, and connect an upload only if it can be kept alive | Trickle of a waiting upload: 170 minutes to its lifetime |

## WireGuard and clients

| Page | Decision | Main number |
|---|---|---|
| [Tunnel](tunnel.md) | Our own WireGuard server, with peers on demand. The hosts' TCP was **replaced** by [the edge's](tcp-sender.md) | Garbage collection: 41 to 49 % of gateway CPU, then 4 % |
| [Device ownership](device-ownership.md) | One owner for each device, which stops transmitting when in doubt | 700 clients taken over in 200 ms |
| [Device balance](device-balance.md) | The receiving gateway tries a handshake with an idle device | 51 clients on three gateways, which differ by at most 4 |
| [Floating address](floating-address.md) | Reply from the address that the client used | A download of 16.8 s takes 17.1 s across two failovers |
| [Lost sessions](lost-sessions.md) | Recover from each state of crossed handshakes. Device IDs in session indexes were **replaced** by [shared receive keys](wireguard-silence.md) | Stalls over 10 s: 17 of 6,000 to 0 of 78,000 |
| [WireGuard silence](wireguard-silence.md) | Gateways share receive keys, and answer only authentic messages | Failover after a kill stays at 1.4 to 1.6 s |
| [Client failover](client-failover.md) | Health probes on a second connection | An upload ends 0.85 s after its gateway pauses |
| [Failover stalls](failover-stalls.md) | Remove each timer from the path of a failover | Longest halt under dense faults: 2.19 to 1.05 s |
| [Overload](overload.md) | A window of uncommitted work that follows the commit delay, shared max-min; refuse after 1 s | Longest wait for an answer at 4 times capacity: 21 s to 2.0 s, or 3.1 s with a gateway down |
| [Overload stalls](overload-stalls.md) | Loops yield, background work waits, and the commit delay comes from Little's law | With a gateway down: goodput from 0.69 to 0.91 of the peak, and a light command from 2.1 to 0.7 s |
| [Queries over all shards](queries.md) | Ask each shard for its share of a listing, and for more only if needed | A backlog of events in 28 shards, against one: 12 to 1.9 times the CPU time |
| [Retries and queries](retries-and-queries.md) | Calls wait until the send queue is short, and nothing queued is repeated | Dropped messages with 900 uploads: 130,000 to 1 |
| [Edge loop](edge-loop.md) | The edge is a state machine on event loops, which divide the devices | The simulator replays it exactly; one loop was full at ten fleets |
| [Edge cost](edge-cost.md) | Read larger batches, prefetch their objects, and send downloads without a copy | The readers were behind at ten fleets; a small write takes 0.7 of its time in the edge |
| [Edge overload](edge-overload.md) | Answer the newest handshake, keep sessions through a delay, and give a connection no goroutine | P3 violations in one overload: 3,174 to 0 |
| [Ends of local tools](local-tool-ends.md) | A signal ends only the input of `proxy`, and an SSH client ends its own session | A logout survives an outage of 3 s, where 1 s lost it |

## Custody

| Page | Decision | Main number |
|---|---|---|
| [Admission](admission.md) | Half of a queue in guaranteed shares, and a reserve for commands | Wrongful refusals: 157 to 0 |
| [Custody reports](custody-reports.md) | Synchronize streams by their latest state, not by messages | An unseen rollback had delivered twice in 11 of 10,200 seeds |
| [Read deadlines](read-deadlines.md) | Give the edge the marks of its bytes, and ask it before a cut | A timely stream survives an outage past its deadline |
| [Stream outcomes](stream-outcomes.md) | Commit a send limit before transmitting; reserve a known length whole | Of six 1 MB uploads for a 3.4 MB pass, 3 are saved and 3 refused whole |
| [True refusals](true-refusals.md) | A stream is tentative until it is known not to be refused | Neither of two refused connections arrived |
| [Datagrams](datagrams.md) | Commit the removal, then seal once. Its repeated frame was **replaced** by [the hop's repair](station-staging.md) | Delivery: 0.975 to 0.999 |
| [Spacecraft restart](spacecraft-restart.md) | Connect locks. **Replaced** by the [rollback counter](rollback-counter.md) | Waiting streams survive 3 minutes of downtime |
| [Rollback counter](rollback-counter.md) | A counter on separate memory proves that the disk is current | Failed streams: 26 of 204 to 0 |
| [One restart mechanism](one-restart-mechanism.md) | The counter alone decides, and no restart rule compares times | Twelve bugs closed by deleting 1,100 lines |
| [History](history.md) | Events and finished streams in the log, with an index that is a cache | 172 µs to find a key among 200,000 streams |
| [Delivery estimates](delivery-estimates.md) | Run the link's scheduler on the queue | The right pass for 97.3 % of streams, against a formula's 82.7 % |
| [Downlink pass-through](downlink-pass-through.md) | Serve a client from memory, and store only late bytes | Written: 44 to 50 GB, then 12 to 15 |
| [Recorder](recorder.md) | One store and one holder, in a station's memory or on a site's disk | Radio yield on the imaging workload: 0.28 to 0.94 |
| [Slow sites](slow-sites.md) | Give a site that is short of space only streams that need not wait for another | Share of the maximum flow: 0.81 to 0.88 in virtual time |
| [Downlink segments](downlink-segments.md) | Label downlink bytes by range, and leave them at a holder until a gateway asks | Radio yield on `imaging`: 0.28 to 0.95 |
| [Gigabit passes](gigabit-passes.md) | Save files between passes, encrypt beside the loop, and interleave the last parity | Radio yield on `imaging`: 0.93 to 0.97. At 5 Gbit/s: 0.69 to 0.91 |
| [Narrow uplink](narrow-uplink.md) | Open the hop quickly, outlast fades, and size parity by the airtime that remains | Yield at 30 % loss and 9.6 kbit/s up, on 40 new seeds: 0.77 to 0.92, and in fades 0.66 to 0.88 |
| [Direct downlink](direct-downlink.md) | The client's gateway takes large downloads from the station. **Replaced** by [downlink segments](downlink-segments.md) | 17.3 CPU s/GB, then 15.3 |
| [Stream limit](stream-limit.md) | A shared limit, then a guarantee for each payload | 131,072 streams for a gateway, where 9.8 million were possible |
| [Unused streams](unused-streams.md) | An API stream exists from its first use | Empty connections after 10 late opens: 10 to 0 |
| [Frozen migration](frozen-migration.md) | Replay old logs with a frozen copy, convert at a barrier, and refuse older peers | 79 revision branches can go |
| [A refusal needs proof](admission-proof.md) | Count only bytes that are certain to need the link, and report every unconfirmed pass | Free volume after an uplink-only pass: 0.4 MB to over 1 MB |

## Storage and replication

| Page | Decision | Main number |
|---|---|---|
| [Consensus](consensus.md) | etcd's Raft, in groups of about 12 spacecraft that share a log | Batching gains a factor of 50 |
| [Segment log](segment-log.md) | Payloads are written once, beside their entries | 378 to 409 MB/s on a disk of about 400 |
| [Storage speed](storage-speed.md) | Direct I/O, and bulk payloads wait outside the log | Ingest: about 190 to 300 MB/s |
| [Local witness](local-witness.md) | The machine's memory confirms the disk of a restarted process | Two of three gateways resume after 3 s, without an override |
| [Sole voters](sole-voters.md) | The control group records the commits of a shard with one voter | A rollback of over 0.25 s is detected |
| [Replica recovery](replica-recovery.md) | A starting replica asks its peers before it votes | A new leader 80 ms after a crash, at the median |
| [Voter demotion](voter-demotion.md) | Demote a dead voter, instead of using witnesses | Commits take 1.4 ms, against 81 ms |
| [Follower lag](follower-lag.md) | Throttle bulk writes for a slow follower, and send a late one entries without payloads | Longest stall with a slow disk: 13.5 to 0.89 s. After a second fault: 29 to 2.4 s |
| [CPU time of replication](replication-cpu.md) | Keep all groups on one loop, and send no empty append to a follower that acknowledges | 130 busy groups: 24,030 to 18,850 messages a second |
| [Stored formats](stored-formats.md) | Stop at an unknown format, and keep each release's data as a test | Each of nine removed fsyncs fails a test |

## Speed and scale

| Page | Decision | Main number |
|---|---|---|
| [Event loop](event-loop.md) | One loop for each node, which the simulator runs unchanged | About 0.5 µs for each of 40,000 frames a second |
| [Figures of 90501a9](first-release-figures.md) | The first release's measurements | Uplink yield 0.98 on a perfect ground network |
| [Cost of the fixes](fix-costs.md) | Run the fixed code beside 73b1aa6 | 3 to 6 % more gateway CPU time; no violation in five runs |
| [Final measurements](final-measurements.md) | Time three builds side by side, with one runner | Radio yield on `imaging`: at best 0.02, 0.27 and 0.97 |
| [Figures of earlier builds](earlier-figures.md) | What was not measured again | Yield at 300 ms and 2 % loss: 0.98 both ways |
| [Cost of the redesigns](redesign-costs.md) | Run the redesigned code alternately with release 0.3, and count its lines | Equal yields and CPU time; 550 lines fewer, not 3,000 |
| [Wrong answers under overload](overload-violations.md) | Reset a handshake only once its end is committed; a slow commit makes no port silent | Resets without an event: 13 to 0. Runs out of order: 12 of 150 to 0 |
| [Standard workload](standard-workload.md) | The radio's queue follows observed lateness | Mean uplink yield: 0.903 to 0.978 |
| [Gateway CPU](gateway-cpu.md) | Fewer wakeups and copies; one processor only as a setting | 30 to 20 CPU-seconds for each GB |
| [Queue length](queue-length.md) | No event costs a whole queue's work | Uplink yield beside 400 polling clients: 0.30 to 0.979 |
| [Data loops](data-loops.md) | Shards run on up to 7 loops; Raft and the log stay on the main one | New streams on three gateways: 17,800 a second, then 67,700 |
| [Small writes](small-writes.md) | A turn's commands share a Raft entry, and customers share the turn. **Partly replaced** by [ticks](write-ticks.md) | Another customer's p99 beside 120,000 writes a second: 570 to 750 ms, then 160 to 280 |
| [Write ticks](write-ticks.md) | Busy gateways hold small writes for a common tick, instead of keeping an ingest log | A write of 100 bytes: 200 to about 80 µs |
| [The cost of a write](write-cost.md) | Batches prefetch their records, uploads are not merged, and commands join ticks while entries are late | Custody and shards: 30 to 20 µs for each write |
| [End-to-end rates](end-to-end-rates.md) | The API keeps two requests for a stream, so that a late repeat cannot deliver twice | New streams a second with 30,000 queued: 26,000 by TCP, 15,000 by API |
| [Credit](credit.md) | One rule shares memory and network, and the network's budget follows delay | Slowest save on a saturated path: 3.2 to 0.9 s |
| [Backlog memory](backlog-memory.md) | Merge small extents, and limit the index | RSS after 2.6 million small writes: 1,208 to 414 MiB |
| [Open streams](open-streams.md) | An idle stream has no goroutine | 3 kB for a stream on its gateway |
| [Downlink overload](downlink-overload.md) | Bound the reads between gateways, and pause only late streams | Delivered under overload: 3.7 to 5.5 GB |
| [Saturated downloads](saturated-downloads.md) | A gateway that lacks CPU time slows its holders, instead of handing downloads to their leaders | Delivered on half a core: 28 to 43 MB/s, then 36 to 70 |
| [Slowest downlink passes](downlink-traps.md) | A late download reads 2 MiB at a time, and its timeouts exclude the gateways' own delay | Yield with slow commits: 0.77 to 0.95 |
| [Placement](placement.md) | The control leader moves one shard at a time, and leaders follow passes | From 3 to 12 gateways: 56 replicas copied, the minimum |
| [Scaling](scaling.md) | Run slices of a fleet on separate machines, and fix what binds | Eleven fleets on 30 gateways: 21 of 22 slices valid |
| [Where the time goes](time-budget.md) | Measure each phase against its limit before choosing what to speed up | Ten fleets: within 3 % of the airtime, at 12 and then 4.6 times the floor of CPU |

## Plans and reports

| Page | Decision | Main number |
|---|---|---|
| [Plan changes](plan-changes.md) | Log differences, which the leader computes in order of arrival | 30 simultaneous merges: 50 s to at most 2.2 s |
| [Plan horizon](plan-horizon.md) | Derive a horizon for each spacecraft | None measured |
| [Schedule import](schedule-import.md) | Parse in the command line, and name every unknown field | 250,000 CSV rows in 0.7 to 0.8 s |
| [True listings](true-listings.md) | Page replies in the router; count bytes toward the booking and station that carried them | Downlink of a 256 kbit/s contact: 12 MB to 0.95 MB |
| [Pass prediction](pass-prediction.md) | SGP4 once a minute, with cubic interpolation | 22 ms for a day of 20 spacecraft, against 1.1 s |
| [Booking](booking.md) | A dynamic program for each spacecraft, then displacement | Shortfalls in a day: 826 to 383 |
| [Cluster time](cluster-time.md) | Monotonic time that slews toward a majority of wall clocks | A station's error after a slow connection: 270 ms to under 1 ms |
| [One clock](one-clock.md) | Cluster time is never corrected; UTC is an offset in the registry | Nine bugs and three mechanisms end |
| [Link time](link-time.md) | The ground hid backward corrections of cluster time from the spacecraft. **Replaced** by [one clock](one-clock.md) | Lifetimes on board survive a backward step of an hour |
| [Pass reports](pass-reports.md) | The shard counts the offsets that it commits. The uplink's attribution was **replaced** by [tallies](pass-attribution.md) | 16 reports unchanged after all gateways were killed |
| [Pass attribution](pass-attribution.md) | Reports decide the amount, and the spacecraft's tally the pass | 300,000 of 300,000 staged bytes in the right report |
| [Dashboard](dashboard.md) | Serve it on loopback, through the failover client | 3,000 spacecraft: 12 to about 46 frames a second |
| [Webhooks](webhooks.md) | A separate process follows the event API | Median delay 0.27 s |

## Files

| Page | Decision | Main number |
|---|---|---|
| [File deltas](file-deltas.md) | The sender computes a delta alone, on inflated ELF sections | 13 kB for two changed lines of a Go binary, against rsync's 5.8 MB |
| [Blob store](blob-store.md) | A push is stored once in one shard, and the gateways compute its deltas | An image for 300 spacecraft: 14 MB uploaded instead of one copy for each |
| [OCI registry](oci-registry.md) | A layer travels as its content and a recipe that restores its compressed bytes | 75 kB for a changed line of Go, with the digest kept, against skopeo's 3.6 MB |
| [Cluster jobs](cluster-jobs.md) | Jobs are records of a shard, and its leader resumes them | A 3-byte change without a local copy: 11 MiB to 3.3 KiB |
| [Rollouts](rollouts.md) | One record orders a job's changes and stages, and the payload rolls back by itself | 300 and 3,000 targets: 18 reads and 4 writes for each |
| [Job attempts](job-attempts.md) | The gateways decide a repeat; a query gets a receipt after the deadline | A run that ends in a gap: `failed` to `completed` |
| [Installation as a transaction](installation-transactions.md) | Every push is planned, staged and applied under a snapshot, and ordered by resolved path | A file that becomes a directory: a mix of two versions to `installed` |
| [Jobs](jobs.md) | The request has the deadline and dependency; one record has a change of all targets | An interrupted push to 300 spacecraft: 96 lost targets to 0 |
| [Direct export](direct-export.md) | The leader uploads a stream from memory, and the store joins the parts | Gateways: 5.3 s/GB into a bucket, against 9.0 to the replicas alone |
| [Outbox classes](outbox-classes.md) | A sender for each priority, room in both queues, and the order in the stream's header | An urgent 10 MB behind 52,000 files, at 100 Mbit/s: 1.2 s |
| [When the agent may delete a file](transfer-queries.md) | It asks the ground for the whole file first | |
| [Files that cannot be deleted yet](sent-files.md) | They wait outside the outbox until they have no writer and the ground still has them | |
| [Outbox](outbox.md) | Detect writers by a read lease, and send batches and parts | 5,000 small files: 8 Mbit/s to 86 % of 50 |
| [Fleet commands](fleet-commands.md) | A durable receipt precedes the start of a program; a log's prefix is verified by its digest | A command and its output on 300 payloads: 1.3 to 1.5 s |
| [Pulls](pulls.md) | One reply, in self-contained frames, with a status for each file | Five bugs closed, for 0.1 to 2.4 % more reply bytes |
| [Bucket export](bucket-export.md) | The shard's leader stores each file once, verified | 1.9 Gbit/s for four files; 0.57 to 1.01 for one |

## Keys and access

| Page | Decision | Main number |
|---|---|---|
| [Rescue mode for a disk](disk-rescue.md) | A slot whose disk takes no writes changes to rescue mode by itself | |
| [The spacecraft's supervisor](spacecraft-supervisor.md) | It always runs, and tells damage from an installation | |
| [Spacecraft updates](spacecraft-updates.md) | A job to a built-in payload, and a read-only trial under the installed executable | One changed statement: 38 kB of uplink, and a pause of 1.0 s |
| [OIDC](oidc.md) | A sign-in is one command of the control group, and an address is reused only within its account | 10,000 CI sign-ins, 30 at a time, leave 31 devices |
| [Access checks on a stale gateway](access-checks.md) | The leader checks a credential where bytes are saved or released | |
| [The end of a device's access](access-loss.md) | One rule for each way to lose access, and each kind of traffic | |
| [Grants](grants.md) | One function, endpoints that deny by default, and a check again at the leader and on board | No check for a TCP segment |
| [Revocation](revocation.md) | The leader checks each call's credential, and cancels a revoked device's streams | Its first version raised command delay from 0.3 to 0.77 s |
| [Traffic after an override](traffic-after-override.md) | Pending traffic fails in doubt, as after a restore | Simulated overrides with a violation: 19 of 100, then 0 of 1,500 |
| [Station quorum](station-quorum.md) | A recovery resumes on a read quorum of stations, and sibling overrides erase nothing | A revocation waits up to 2 s |
| [Streamed backups](streamed-backups.md) | Keep the format, and scan its list of keys | A backup of 361 MiB adds under 70 MiB to a gateway |
| [Restore](restore.md) | A new generation, and a replay of the changes that stations store | Longer stream numbers cost about 0.4 % of a frame |
| [Certificate renewal](certificate-renewal.md) | A permanent identity, and a lease from any gateway | Tested with outages of up to twice the lifetime |
| [Link key rotation](link-key-rotation.md) | Certificates from an offline key, with a minimum serial | 112 bytes in each initiation |
| [WireGuard key](wireguard-key.md) | Gateways accept two keys during a rotation | Two rolling restarts |
| [Local users](local-users.md) | `connect` refuses a connection whose owner is unknown | Another user's commands: 11 of 20 arrived, then 0 |

## Testing and reviews

| Page | Decision | Main number |
|---|---|---|
| [Simulator](simulator.md) | Production cores in virtual time | 0.9 s of one core for a seed |
| [Simulator bugs](simulator-bugs.md) | Keep each failing seed as a regression test | 22 bugs |
| [Simulated edge](simulated-edge.md) | Every seed runs the real edge and TCP | It detects 3 of 4 planted bugs |
| [Simulated radio](simulated-radio.md) | Count airtime in integers, not with timers | At least 0.999 of the link rate |
| [Local cluster](local-cluster.md) | Real processes on loopback, with faults that need no root | 300 spacecraft are ready in 4.1 s |
| [Benchmark runner](benchmark-runner.md) | Engineers and payloads are IP stacks in one process | 1.3 GB for 1,967 engineers and 805 payloads |
| [Overload benchmark](overload-benchmark.md) | Judge a refusal by the CPUs' load and the customer's max-min share | 0.3 with a gateway down at 4 times its capacity: 0.06 of its peak goodput |
| [Imaging benchmark](imaging-benchmark.md) | Divide by the radio's rate, and watch recorders from outside | 0.3's radio yield: 0.21 into buckets |
| [Ground emulation](ground-emulation.md) | Relay real packets between network namespaces | 90501a9's uplink yield on the field workload: 0.557 |
| [Continuous integration](continuous-integration.md) | Run the race detector only where tests share memory | 769 to 881 s on two cores |
| [Promise checker](promise-checker.md) | Judge only what clients, payloads and the radio saw | 5 million records in 15 s |
| [Limits](limits.md) | Fix the known wrong results, and give a reason for each remaining limit | Commands failed by 6 crashes of 8 s: 12 to 0 |
| [Promise audit](promise-audit.md) | New workloads, kernel TCP at both ends, and a second checker | 222 of 222 streams arrived once across an upgrade |
| [Newcomer audit](newcomer-audit.md) | Cross a real gap, upgrade a loaded 0.3, and follow the manual literally | 41 of 41 checks across a gap of 21 minutes |
| [Library review](library-review.md) | Read each use of a library against its source | Three reviews |
| [Design review](design-review.md) | Review the staged link, the transports and every changed test | Four tests of short passes had lower limits |
| [Package boundaries](package-boundaries.md) | Separate records from rules, and a leader's parts from its replica | The largest package: 8,331 to 4,855 lines |
