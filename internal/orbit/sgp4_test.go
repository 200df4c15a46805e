package orbit

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

// paperTLE is the worked example of AIAA 2006-6753.
const paperTLE = `1 00005U 58002B   00179.78495062  .00000023  00000-0  28098-4 0  4753
2 00005  34.2682 348.7242 1859667 331.7664  19.3264 10.82419157413667
`

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readSample(t *testing.T, name string) string {
	t.Helper()
	directory := os.Getenv("SGP4_VECTORS")
	if directory == "" {
		skiptest.SkipOutsideCI(t, "SGP4_VECTORS does not name the directory of the Python package sgp4, which has %s", name)
	}
	data, err := os.ReadFile(directory + "/" + name)
	requireNoError(t, err)
	return string(data)
}

func computeDistance(a, b Vector) float64 {
	return math.Hypot(math.Hypot(a[0]-b[0], a[1]-b[1]), a[2]-b[2])
}

func TestPaperExample(t *testing.T) {
	propagator, err := ParseTLE(paperTLE)
	requireNoError(t, err)
	position, velocity, err := propagator.ComputeState(360)
	requireNoError(t, err)
	if computeDistance(position, Vector{-7154.031202, -3783.176825, -3536.194123}) > 1e-5 || computeDistance(velocity, Vector{4.7418874, -4.1518178, -2.0939354}) > 1e-6 {
		t.Errorf("position %v, velocity %v", position, velocity)
	}
}

func TestVerificationVectors(t *testing.T) {
	tles := map[string]string{}
	for line := range strings.Lines(readSample(t, "SGP4-VER.TLE")) {
		if line[0] == '1' || line[0] == '2' {
			// Some hand-edited cases have stale checksums.
			tles[strings.TrimLeft(line[2:7], "0")] += fmt.Sprintf("%s%c\n", line[:68], computeChecksum(line))
		}
	}
	var propagator *Propagator
	vectorCount, maxErrorKM := 0, 0.0
	for line := range strings.Lines(readSample(t, "tcppver.out")) {
		if number, _, isHeader := strings.Cut(line, " xx"); isHeader {
			var err error
			if propagator, err = ParseTLE(tles[number]); err != nil && (!errors.Is(err, ErrDeepSpace) || !strings.Contains(err.Error(), number)) {
				t.Fatal(err)
			}
		} else if propagator != nil {
			var minutes float64
			var expected [2]Vector
			_, err := fmt.Sscan(line, &minutes, &expected[0][0], &expected[0][1], &expected[0][2], &expected[1][0], &expected[1][1], &expected[1][2])
			requireNoError(t, err)
			position, velocity, err := propagator.ComputeState(minutes)
			if err != nil || computeDistance(position, expected[0]) > 1e-6 || computeDistance(velocity, expected[1]) > 1e-6 {
				t.Errorf("object %s at %g: %v %v, %v; expected %v", propagator.elements.Name, minutes, position, velocity, err, expected)
			}
			vectorCount, maxErrorKM = vectorCount+1, max(maxErrorKM, computeDistance(position, expected[0]))
		}
	}
	if t.Logf("%d vectors, maximum error %.3g m", vectorCount, 1000*maxErrorKM); vectorCount < 150 {
		t.Error("expected at least 150 vectors")
	}
}

func TestSiderealAngleMatchesTextbook(t *testing.T) {
	// Vallado, Fundamentals of Astrodynamics and Applications, example 3-5.
	degrees := computeSiderealAngle(time.Date(1992, 8, 20, 12, 14, 0, 0, time.UTC)) / radiansPerDegree
	if difference := math.Remainder(degrees-152.578788, 360); math.Abs(difference) > 1e-5 {
		t.Errorf("the angle differs by %g degrees", difference)
	}
}

func TestGroundPointInvertsSitePosition(t *testing.T) {
	propagator := buildRequest(t, 1, 1, 1).Spacecraft[0]
	for minute := range 100 {
		at := testStart.ToTime().Add(time.Duration(minute) * time.Minute)
		point, err := propagator.(*Propagator).ComputeGroundPoint(at)
		requireNoError(t, err)
		expected, _ := propagator.computeEarthFixedPosition(at)
		site := newObserver(Site{Latitude: point.Latitude, Longitude: point.Longitude, AltitudeMeters: 1000 * point.AltitudeKM})
		if distance := computeDistance(site.position, expected); distance > 1e-5 {
			t.Fatalf("minute %d: %+v is %g km from the spacecraft", minute, point, distance)
		}
	}
}
