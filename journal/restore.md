# Restore onto empty gateways

**Problem.** Stations and spacecraft outlive the loss of every gateway, and remember three things that an empty cluster starts again
from zero. A spacecraft refuses a lower fence. A station ignores a lower registry revision. Worst, a spacecraft still knows stream
numbers, so a new stream 2 would be taken for the old stream 2.

**Options.** The ground could adopt whatever fence a spacecraft answers with. That repairs only the first of the three, and lets a
deposed leader fence out its successor. Instead a restore starts a generation: the high bits of the registry's version, which every
gateway already has. Fences and stream numbers include it.

The generation is the minute of the restore, or the previous generation plus one if that is higher. A counter alone would repeat when
the same copy of the deployment directory is restored twice. The cost is a stream number of 8 bytes on the link instead of 1 to 3,
about 0.4 % of a full frame, and only after a restore.

**Empty gateways without a restore** started from their old bootstrap files, which revived revoked tokens. Each gateway now writes its generation beside its
configuration, and never proposes a seed of that generation again. One empty gateway is still rebuilt from its peers. Asking stations was rejected: a new cluster would have to wait for them.
A local cluster sets no such file, since its data is often deleted on purpose.
