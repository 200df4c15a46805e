package fleet

// A restore from a backup starts a new generation, which is the high bits of
// the registry's version. Stations and spacecraft outlive the restore, so link
// fences and stream numbers include the generation, and never repeat.
const generationShift = 28

// GetGeneration returns the generation of a registry version. It is 0 until the first restore.
func GetGeneration(registryVersion uint64) uint64 { return registryVersion >> generationShift }

const (
	// epochsPerGeneration divides the minute of a generation. The 32 bits of an epoch then last until 2088.
	epochsPerGeneration = 128
	// linkEpochsPerGeneration is the same for the fence of a link. Lower epochs are counted, not taken from a clock.
	linkEpochsPerGeneration = 1 << 16
)

// MaxOverrideEpoch leaves room in 32 bits for the epochs that replicas count above it.
const MaxOverrideEpoch = 1<<32 - 1<<16

// IsClockEpoch reports whether epoch is from ComputeOverrideEpoch. Earlier releases counted their overrides.
func IsClockEpoch(epoch uint64) bool { return epoch >= linkEpochsPerGeneration }

// CombineEpoch returns a number that increases with each restore and each override, in units of one epoch.
func CombineEpoch(generation, epoch uint64) uint64 {
	if IsClockEpoch(epoch) {
		return max(generation*epochsPerGeneration, epoch)
	}
	return generation*epochsPerGeneration + epoch
}
