# A long gap, an upgrade from 0.3, and a first deployment

A model tester who wrote none of the code used the unchanged programs as separate processes.
Each machine of a `cluster init` deployment was a network, mount and PID namespace. No byte was lost or delivered twice. The finds were wrong or missing steps, and one wrong field.

## A gap of 21 minutes

ssh, scp, rsync and curl ran through `ssh-config`, `connect` (SOCKS, HTTP, a forward and `--tun`) and wireguard-go, beside `send`, `push`, `pull`, `run`, the outbox, and skopeo with `push registry://`.
One set started 8 s before the gap and one inside it, and five SSH sessions stayed open. In the gap each gateway was restarted, and then the gateways, the station and the spacecraft were all killed at once.

In the last run, all 41 checks of bytes and outcomes passed, the last one 76 s into the next pass.
In two earlier runs, seven SSH connections without `ssh-config` ended after 15 to 20 minutes: Debian's ssh sets `ServerAliveInterval 300` in `BatchMode`.
The guide asked for `ServerAliveInterval 0` only with stock WireGuard, but a forward and `--tun` need it too. Tests with gaps of 150 s could not show that.

## The upgrade

0.3 was loaded with queued and half-sent streams in both directions, datagrams, pushes of each kind, pulls, inbox and bucket files, a webhook backlog and revoked credentials.
It was upgraded in a gap and in a pass, with and without a counter, and after SIGKILL with a rotated link key. Each of the five variants has over 30 checks, and ends with a restore of 0.3's backup.
93 command lines from 0.3's manual gave the same exit codes on both releases.

| Find | Change |
|---|---|
| Step 2 started a spacecraft without a counter before step 4 gave it one. In a pass, 11 saved sends then failed with `spacecraft_state_lost` | It stays stopped until step 4, and all of them arrive |
| An agent of 0.3 refuses the new gateways' pushes, and so its own replacement | Step 1 pushes the executable first |
| The changelog omitted `file_sizes`, `is_upload_incomplete`, the outcome of an unfinished upload, and the new alert rules | Added |

A wrong guess: an object in the bucket seemed lost. Four SeaweedFS servers in separate network namespaces had shared their Unix sockets in `/tmp`.

## A first deployment

The archive of `make dist` was installed by the operators' guide, followed by the pages on recorders, images, rollouts, access and updates, a gateway's replacement and a restore.
`systemd-analyze verify` accepts the units. systemd itself did not run: a script applied each unit's user, capabilities and read-only paths.

| Find | Change |
|---|---|
| No step created `counter_root`, so the spacecraft ran without its counter | Step 4 creates it |
| An update of only the configuration had a `sha256` of zeros | It has none |
| The steps did not say that `run` needs `allow_exec`, nor that an update must be built for the spacecraft's processor | They do |
