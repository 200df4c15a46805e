// Package prefetch starts to load memory into the processor's cache, and does not wait for it.
//
// The records of a stream that writes once a second are in no cache, and each dependent load of them takes about 0.5 µs.
// The processor overlaps loads only if it knows their addresses. So code that handles a batch follows one level of
// pointers for all elements in each pass, and prefetches the next level. See journal/write-cost.md.
//
// A prefetch reads no value. It may name nil, or memory that another goroutine modifies.
package prefetch

import (
	"reflect"
	"unsafe"
)

// LoadObject prefetches all of *object.
func LoadObject[T any](object *T) {
	if object != nil {
		loadLines(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// LoadSlice prefetches the elements of items.
func LoadSlice[T any](items []T) {
	if len(items) > 0 {
		loadLines(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

// LoadSpareCapacity prefetches the memory to which an append of count elements to items would write.
func LoadSpareCapacity[T any](items []T, count int) {
	LoadSlice(items[len(items):min(len(items)+count, cap(items))])
}

// LoadFields prefetches the fields of one struct from first through last.
func LoadFields[First, Last any](first *First, last *Last) {
	loadLines(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))+unsafe.Sizeof(*last)-uintptr(unsafe.Pointer(first)))
}

// LoadPointee prefetches the first byteCount bytes of the object to which the dynamic value of pointer points.
func LoadPointee(pointer any, byteCount uintptr) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		loadLines(value.UnsafePointer(), byteCount)
	}
}
