//go:build !linux

package gateway

import "context"

func collapseHeap(context.Context) {}
