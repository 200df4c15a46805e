package maxflow

import "math"

// minResidualBytes is the capacity below which an edge counts as saturated, so that rounding errors end the search.
const minResidualBytes = 1e-3

// edge is followed or preceded by its reverse: their indexes differ in the lowest bit.
type edge struct {
	to       int
	residual float64
}

// graph finds a maximum flow by Dinic's algorithm.
type graph struct {
	edges []edge
	// outgoing has the indexes of each vertex's edges.
	outgoing [][]int
}

func (g *graph) addVertex() int {
	g.outgoing = append(g.outgoing, nil)
	return len(g.outgoing) - 1
}

func (g *graph) addEdge(from, to int, capacity float64) {
	if capacity > 0 {
		g.outgoing[from], g.outgoing[to] = append(g.outgoing[from], len(g.edges)), append(g.outgoing[to], len(g.edges)+1)
		g.edges = append(g.edges, edge{to, capacity}, edge{from, 0})
	}
}

// listLevels returns 1 plus each vertex's distance from source over unsaturated edges, or 0 if it is unreachable.
func (g *graph) listLevels(source int) []int {
	levels := make([]int, len(g.outgoing))
	levels[source] = 1
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, index := range g.outgoing[queue[0]] {
			if next := g.edges[index]; next.residual > minResidualBytes && levels[next.to] == 0 {
				levels[next.to], queue = levels[queue[0]]+1, append(queue, next.to)
			}
		}
	}
	return levels
}

func (g *graph) computeFlow(source, sink int) (total float64) {
	for levels := g.listLevels(source); levels[sink] != 0; levels = g.listLevels(source) {
		triedCounts := make([]int, len(g.outgoing))
		var pushFlow func(from int, limit float64) float64
		pushFlow = func(from int, limit float64) float64 {
			if from == sink {
				return limit
			}
			for ; triedCounts[from] < len(g.outgoing[from]); triedCounts[from]++ {
				index := g.outgoing[from][triedCounts[from]]
				if next := &g.edges[index]; next.residual > minResidualBytes && levels[next.to] == levels[from]+1 {
					if pushed := pushFlow(next.to, min(limit, next.residual)); pushed > 0 {
						next.residual -= pushed
						g.edges[index^1].residual += pushed
						return pushed
					}
				}
			}
			return 0
		}
		for pushed := pushFlow(source, math.Inf(1)); pushed > 0; pushed = pushFlow(source, math.Inf(1)) {
			total += pushed
		}
	}
	return total
}
