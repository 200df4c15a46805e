# Where the time goes

**Question.** At ten fleets on 16 gateways, how far is each phase from what the hardware allows, what do the machines do meanwhile, and why are the last ones last?
One machine cannot offer that load. The run repeats seed 9314, whose uploads [stalled before any fault](scaling.md#ten-fleets-after-write-ticks), with a sampler on every machine and profiles on two gateways.

## The imaging fleet

**Question.** Do six gateways, one of them down, carry the whole imaging fleet's 5.6 Gbit/s into buckets? A tenth of that fleet fills one machine. The run takes six gateways and ten load machines.
