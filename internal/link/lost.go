package link

import "container/heap"

// lostPieces is a min-heap by offset. Insertion into a sorted slice would block the loop for seconds when a fast pass loses its whole flight.
type lostPieces []piece

func (l *lostPieces) Len() int           { return len(*l) }
func (l *lostPieces) Less(i, j int) bool { return (*l)[i].offset < (*l)[j].offset }
func (l *lostPieces) Swap(i, j int)      { (*l)[i], (*l)[j] = (*l)[j], (*l)[i] }
func (l *lostPieces) Push(lost any)      { *l = append(*l, lost.(piece)) }

// Pop returns nil, because callers read the first piece before they remove it.
func (l *lostPieces) Pop() any {
	last := len(*l) - 1
	(*l)[last], *l = piece{}, (*l)[:last]
	return nil
}

func (l *lostPieces) addPiece(lost piece) { heap.Push(l, lost) }
func (l *lostPieces) removeFirst()        { heap.Pop(l) }
