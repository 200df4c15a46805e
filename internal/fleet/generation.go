package fleet

// A restore from a backup starts a new generation, which is the high bits of
// the registry's version. Stations and spacecraft outlive the restore, so link
// fences and stream numbers include the generation, and never repeat.
const generationShift = 28

// GetGeneration returns the generation of a registry version. It is 0 until the first restore.
func GetGeneration(registryVersion uint64) uint64 { return registryVersion >> generationShift }

// GetBaseVersion returns the registry version that precedes the seed of a generation.
func GetBaseVersion(generation uint64) uint64 { return generation << generationShift }

// AddGeneration returns a fence that is above every fence of an earlier generation.
func (f Fence) AddGeneration(generation uint64) Fence {
	return Fence{Epoch: generation<<16 + f.Epoch, Term: f.Term}
}
