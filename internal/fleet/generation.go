package fleet

import "time"

// A restore from a backup starts a new generation, which is the high bits of
// the registry's version. Stations and spacecraft outlive the restore, so link
// fences and stream numbers include the generation, and never repeat.
const generationShift = 28

// GetGeneration returns the generation of a registry version. It is 0 until the first restore.
func GetGeneration(registryVersion uint64) uint64 { return registryVersion >> generationShift }

// GetBaseVersion returns the registry version that precedes the seed of a generation.
func GetBaseVersion(generation uint64) uint64 { return generation << generationShift }

// Generations and the epochs of recovery overrides count time from generationOrigin.
// A counter alone would repeat after the loss of the disks that hold it.
var generationOrigin = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

const (
	// epochsPerGeneration divides the minute of a generation. The 32 bits of an epoch then last until 2088.
	epochsPerGeneration = 128
	// linkEpochsPerGeneration is the same for the fence of a link. Lower epochs are counted, not taken from a clock.
	linkEpochsPerGeneration = 1 << 16
)

// ComputeNextGeneration returns the first generation that is above every ComputeOverrideEpoch until now.
func ComputeNextGeneration(now time.Time) uint64 {
	return ComputeGenerationAbove(ComputeOverrideEpoch(now, 0))
}

// MaxOverrideEpoch leaves room in 32 bits for the epochs that replicas count above it.
const MaxOverrideEpoch = 1<<32 - 1<<16

// ComputeGenerationAbove returns the first generation that is above epoch.
func ComputeGenerationAbove(epoch uint64) uint64 { return epoch/epochsPerGeneration + 1 }

// ComputeFirstEpoch returns the lowest epoch of a recovery override in a cluster of generation.
func ComputeFirstEpoch(generation uint64) uint64 { return generation*epochsPerGeneration + 1 }

// ComputeOverrideEpoch returns the lowest fence epoch for a recovery override at now, in a cluster of generation.
func ComputeOverrideEpoch(now time.Time, generation uint64) uint64 {
	return max(uint64(max(now.Sub(generationOrigin), 0)/(time.Minute/epochsPerGeneration)), ComputeFirstEpoch(generation))
}

// ComputeOverrideTime returns the latest time for which ComputeOverrideEpoch gives epoch, or 0 unless IsClockEpoch.
func ComputeOverrideTime(epoch uint64) Time {
	if !IsClockEpoch(epoch) {
		return 0
	}
	return FromTime(generationOrigin.Add(time.Duration(epoch+1) * (time.Minute / epochsPerGeneration)))
}

// IsClockEpoch reports whether epoch is from ComputeOverrideEpoch. Earlier releases counted their overrides.
func IsClockEpoch(epoch uint64) bool { return epoch >= linkEpochsPerGeneration }

// CombineEpoch returns a number that increases with each restore and each override, in units of one epoch.
func CombineEpoch(generation, epoch uint64) uint64 {
	if IsClockEpoch(epoch) {
		return max(generation*epochsPerGeneration, epoch)
	}
	return generation*epochsPerGeneration + epoch
}

// AddGeneration returns a fence that is above every fence of an earlier generation.
func (f Fence) AddGeneration(generation uint64) Fence {
	if IsClockEpoch(f.Epoch) {
		return Fence{Epoch: CombineEpoch(generation, f.Epoch) * (linkEpochsPerGeneration / epochsPerGeneration), Term: f.Term}
	}
	return Fence{Epoch: generation*linkEpochsPerGeneration + f.Epoch, Term: f.Term}
}
