//go:build !race

package deterministic

import "testing"

// regressionSeeds has every seed that has failed. See journal/simulator-bugs.md.
var regressionSeeds = []uint64{
	3, 5, 6, 8, 10, 15, 18, 20, 25, 26, 27, 29, 31, 35, 38, 39, 40, 47, 51, 54, 57, 59, 81, 103, 120, 151, 158, 159, 162, 168, 184, 186, 192, 194, 198,
	229, 247, 249, 339, 348, 353, 489, 550, 630, 633, 753, 799, 861, 984, 1251, 2512, 2590, 5007, 5057, 5575, 5979, 6702, 8044, 10295, 11025, 20624, 30449, 50345, 53315, 55748, 71133, 324208, 605955,
	711103, 1227688, 1231974, 1232105, 1232218, 2228814, 2232114, FirstRestartSeed + 23, FirstRestartSeed + 72, FirstRestartSeed + 244, FirstRestartSeed + 473, FirstRestartSeed + 11673,
	430400437, 440105409, 163019, 329440, 1000000191307, 743635, 1000000072191, 1000000072345, 1000000072455, 1000007310081, 7100497, 710180,
	1000007310076, 920009, 920112, 910902, 830142, 1000000840472, 812130, 814800, 4400004,
	FirstRoamingSeed + 117, FirstRoamingSeed + 133, FirstRoamingSeed + 1379, 7500000007, 60000005013, 60000007100, 750000005048,
}

// TestRegressionSeeds runs without the race detector, which makes a run ten times slower and has only one goroutine to watch.
func TestRegressionSeeds(t *testing.T) { runSeeds(t, regressionSeeds) }
