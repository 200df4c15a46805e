// Package orbit turns orbital elements and station sites into booked contacts.
//
// It has the near-Earth SGP4 model, readers for TLE, OMM and site files, a
// visibility search and a booking algorithm. Equal inputs give equal outputs.
// A Propagator is immutable, and all functions are safe for concurrent use.
package orbit

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// The WGS-72 constants, with which published elements are fitted.
const (
	earthRadiusKM          = 6378.135
	gravitationalParameter = 398600.8 // km³/s²
	j2                     = 0.001082616
	j3                     = -0.00000253881
	j4                     = -0.00000165597
)

const (
	radiansPerDegree       = math.Pi / 180
	minutesPerDay          = 1440
	deepSpacePeriodMinutes = 225
	day                    = 24 * time.Hour
)

// ke is the square root of the gravitational parameter, in Earth radii and minutes.
var ke = 60 / math.Sqrt(earthRadiusKM*earthRadiusKM*earthRadiusKM/gravitationalParameter)

var (
	// ErrDeepSpace reports a period that needs the SDP4 model.
	ErrDeepSpace = errors.New("deep-space elements are not supported")
	// ErrDecayed reports a time at which the elements no longer describe an orbit.
	ErrDecayed = errors.New("the orbit has decayed")
)

// Vector is a Cartesian position in km or velocity in km/s.
type Vector [3]float64

// Propagator evaluates near-Earth SGP4, from Vallado, Crawford, Hujsak and Kelso,
// "Revisiting Spacetrack Report #3" (AIAA 2006-6753). Short names are the
// report's symbols. Internal units are Earth radii, minutes and radians.
type Propagator struct {
	elements Elements

	meanMotion, semiMajorAxis          float64
	sinInclination, theta              float64
	anomalyRate, perigeeRate, nodeRate float64
	anomalyDrag, perigeeDrag, nodeDrag float64
	eta, c1, c4, c5, d2, d3, d4        float64
	// The coefficients of t³ to t⁵ in the mean longitude.
	l3, l4, l5 float64
}

// NewPropagator validates elements. Its errors name the spacecraft.
func NewPropagator(elements Elements) (*Propagator, error) {
	if err := elements.validateRanges(); err != nil {
		return nil, fmt.Errorf("spacecraft %q: %w", elements.Name, err)
	}
	p := &Propagator{elements: elements}
	p.sinInclination, p.theta = math.Sincos(elements.Inclination * radiansPerDegree)

	// Convert the Kozai mean motion to the Brouwer mean motion.
	kozaiMotion := elements.MeanMotion * 2 * math.Pi / minutesPerDay
	oblateness := 0.75 * j2 * (3*p.theta*p.theta - 1) / math.Pow(1-elements.Eccentricity*elements.Eccentricity, 1.5)
	a1 := math.Pow(ke/kozaiMotion, 2.0/3)
	delta1 := oblateness / (a1 * a1)
	a0 := a1 * (1 - delta1*(1.0/3+delta1*(1+134.0/81*delta1)))
	p.meanMotion = kozaiMotion / (1 + oblateness/(a0*a0))
	p.semiMajorAxis = math.Pow(ke/p.meanMotion, 2.0/3)
	if period := 2 * math.Pi / p.meanMotion; period >= deepSpacePeriodMinutes {
		return nil, fmt.Errorf("spacecraft %q: %w: the period is %.0f minutes, expected under %d", elements.Name, ErrDeepSpace, period, deepSpacePeriodMinutes)
	}
	p.initializeDrag()
	p.initializeSecularRates()
	if _, _, err := p.ComputeState(0); err != nil {
		return nil, fmt.Errorf("spacecraft %q: %w at its epoch", elements.Name, err)
	}
	return p, nil
}

func (p *Propagator) initializeDrag() {
	a, e, n, theta2 := p.semiMajorAxis, p.elements.Eccentricity, p.meanMotion, p.theta*p.theta
	perigee := p.elements.ArgumentOfPerigee * radiansPerDegree
	perigeeHeightKM := (a*(1-e) - 1) * earthRadiusKM
	densityHeightKM := min(max(perigeeHeightKM-78, 20), 78)
	s := 1 + densityHeightKM/earthRadiusKM
	xi := 1 / (a - s)
	eta := a * e * xi
	eta2, beta2 := eta*eta, 1-e*e
	psi2 := math.Abs(1 - eta2)
	density := math.Pow((120-densityHeightKM)/earthRadiusKM*xi, 4)
	scale := density / math.Pow(psi2, 3.5)

	c1 := p.elements.BStar * scale * n * (a*(1+1.5*eta2+e*eta*(4+eta2)) + 0.375*j2*xi/psi2*(3*theta2-1)*(8+3*eta2*(8+eta2)))
	p.eta, p.c1 = eta, c1
	p.c4 = 2 * n * scale * a * beta2 * (eta*(2+0.5*eta2) + e*(0.5+2*eta2) - j2*xi/(a*psi2)*
		(3*(1-3*theta2)*(1-2*e*eta+eta2*(1.5-0.5*e*eta))+0.75*(1-theta2)*(2*eta2-e*eta*(1+eta2))*math.Cos(2*perigee)))
	if perigeeHeightKM < 220 {
		return // The model omits the higher-order terms for a low perigee.
	}
	p.c5 = 2 * scale * a * beta2 * (1 + 2.75*(eta2+e*eta) + e*eta*eta2)
	if e > 1e-4 {
		c3 := -2 * density * xi * j3 / j2 * n * p.sinInclination / e
		p.perigeeDrag = p.elements.BStar * c3 * math.Cos(perigee)
		p.anomalyDrag = -2.0 / 3 * density * p.elements.BStar / (e * eta)
	}
	p.d2 = 4 * a * xi * c1 * c1
	p.d3 = p.d2 * xi * c1 / 3 * (17*a + s)
	p.d4 = p.d2 * a * xi * xi * c1 * c1 / 6 * (221*a + 31*s)
	p.l3 = p.d2 + 2*c1*c1
	p.l4 = (3*p.d3 + c1*(12*p.d2+10*c1*c1)) / 4
	p.l5 = (3*p.d4 + 12*c1*p.d3 + 6*p.d2*p.d2 + 15*c1*c1*(2*p.d2+c1*c1)) / 5
}

func (p *Propagator) initializeSecularRates() {
	n, theta2 := p.meanMotion, p.theta*p.theta
	theta4, beta2 := theta2*theta2, 1-p.elements.Eccentricity*p.elements.Eccentricity
	semiLatusRectum := p.semiMajorAxis * beta2
	inverseSquare := 1 / (semiLatusRectum * semiLatusRectum)
	j2Term := 1.5 * j2 * inverseSquare * n
	j2SquaredTerm := 0.5 * j2Term * j2 * inverseSquare
	j4Term := -15.0 / 32 * j4 * inverseSquare * inverseSquare * n
	p.anomalyRate = n + math.Sqrt(beta2)*(j2Term/2*(3*theta2-1)+j2SquaredTerm/16*(13-78*theta2+137*theta4))
	p.perigeeRate = -j2Term/2*(1-5*theta2) + j2SquaredTerm/16*(7-114*theta2+395*theta4) + j4Term*(3-36*theta2+49*theta4)
	p.nodeRate = p.theta * (-j2Term + j2SquaredTerm/2*(4-19*theta2) + 2*j4Term*(3-7*theta2))
	p.nodeDrag = -3.5 * beta2 * j2Term * p.theta * p.c1
}

// ComputeState returns the position and velocity in the TEME frame, minutes after the epoch.
func (p *Propagator) ComputeState(minutes float64) (position, velocity Vector, err error) {
	t, elements := minutes, &p.elements
	initialAnomaly := elements.MeanAnomaly * radiansPerDegree
	anomaly := initialAnomaly + p.anomalyRate*t
	current, initial := 1+p.eta*math.Cos(anomaly), 1+p.eta*math.Cos(initialAnomaly)
	drag := p.perigeeDrag*t + p.anomalyDrag*(current*current*current-initial*initial*initial)
	anomaly += drag
	perigee := elements.ArgumentOfPerigee*radiansPerDegree + p.perigeeRate*t - drag
	node := elements.AscendingNode*radiansPerDegree + t*(p.nodeRate+p.nodeDrag*t)
	e := elements.Eccentricity - elements.BStar*(p.c4*t+p.c5*(math.Sin(anomaly)-math.Sin(initialAnomaly)))
	decay := 1 - t*(p.c1+t*(p.d2+t*(p.d3+t*p.d4)))
	// A negative decay factor would be squared into a plausible orbit.
	if e >= 1 || e < -0.001 || decay <= 0 {
		return Vector{}, Vector{}, ErrDecayed
	}
	e = max(e, 1e-6)
	a := p.semiMajorAxis * decay * decay
	anomaly += p.meanMotion * t * t * (1.5*p.c1 + t*(p.l3+t*(p.l4+t*p.l5)))

	longPeriod := -0.5 * j3 / j2 * p.sinInclination / (a * (1 - e*e))
	axn, ayn := e*math.Cos(perigee), e*math.Sin(perigee)+longPeriod
	u := math.Mod(anomaly+perigee+longPeriod/2*axn*(3+5*p.theta)/max(1+p.theta, 1.5e-12), 2*math.Pi)
	return p.applyShortPeriodTerms(a, axn, ayn, u, node)
}

// solveKepler returns the sine and cosine of the eccentric anomaly plus the argument of perigee.
func solveKepler(u, axn, ayn float64) (sine, cosine float64) {
	angle := u
	for range 10 {
		sine, cosine = math.Sincos(angle)
		step := (u - ayn*cosine + axn*sine - angle) / (1 - axn*cosine - ayn*sine)
		if math.Abs(step) < 1e-12 {
			break
		}
		angle += min(max(step, -0.95), 0.95)
	}
	return sine, cosine
}

func (p *Propagator) applyShortPeriodTerms(a, axn, ayn, meanArgument, node float64) (position, velocity Vector, err error) {
	sine, cosine := solveKepler(meanArgument, axn, ayn)
	eCosE, eSinE := axn*cosine+ayn*sine, axn*sine-ayn*cosine
	beta := math.Sqrt(1 - axn*axn - ayn*ayn)
	pl, r, n := a*beta*beta, a*(1-eCosE), 1/(a*math.Sqrt(a))
	u := math.Atan2(sine-ayn-axn*eSinE/(1+beta), cosine-axn+ayn*eSinE/(1+beta))
	sin2u, cos2u := math.Sincos(2 * u)
	theta2, k1, k2 := p.theta*p.theta, j2/2/pl, j2/2/(pl*pl)

	radius := r*(1-1.5*k2*beta*(3*theta2-1)) + k1/2*(1-theta2)*cos2u
	if radius < 1 || math.IsNaN(radius) || math.IsInf(radius, 0) {
		return Vector{}, Vector{}, ErrDecayed
	}
	radialSpeed := math.Sqrt(a)*eSinE/r - n*k1*(1-theta2)*sin2u
	transverseSpeed := math.Sqrt(pl)/r + n*k1*((1-theta2)*cos2u+1.5*(3*theta2-1))
	sinU, cosU := math.Sincos(u - k2/4*(7*theta2-1)*sin2u)
	sinNode, cosNode := math.Sincos(node + 1.5*k2*p.theta*sin2u)
	sinI, cosI := math.Sincos(p.elements.Inclination*radiansPerDegree + 1.5*k2*p.theta*p.sinInclination*cos2u)
	nodeAxis, apexAxis := Vector{cosNode, sinNode, 0}, Vector{-sinNode * cosI, cosNode * cosI, sinI}
	for axis := range position {
		radial, transverse := apexAxis[axis]*sinU+nodeAxis[axis]*cosU, apexAxis[axis]*cosU-nodeAxis[axis]*sinU
		position[axis] = radius * radial * earthRadiusKM
		velocity[axis] = (radialSpeed*radial + transverseSpeed*transverse) * earthRadiusKM * ke / 60
	}
	return position, velocity, nil
}
