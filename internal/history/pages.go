package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"sort"
)

// bbolt neither checksums its pages nor lets a caller verify them, so a damaged or stale page could hide rows.
// This file reads bbolt's format (its internal/common package), and verifies each page first. A failure causes a panic, as in bbolt.

const (
	pageBytes       = 4096
	pageHeaderBytes = 16
	elementBytes    = 16
	// The first metaPageCount pages describe the transactions with even and odd IDs.
	metaPageCount = 2
	// A bucket's value is its root page's number and a sequence. If the number is 0, the page follows.
	bucketHeaderBytes = 16
	branchPageFlag    = 1
	// A free list with this count or more has the real count as its first element.
	maxHeaderCount = 0xffff
)

var byteOrder = binary.NativeEndian

// page is a page with its overflow pages.
type page []byte

func (p page) isBranch() bool           { return byteOrder.Uint16(p[8:]) == branchPageFlag }
func (p page) countElements() int       { return int(byteOrder.Uint16(p[10:])) }
func (p page) getOverflow() uint64      { return uint64(byteOrder.Uint32(p[12:])) }
func (p page) getElement(i int) page    { return p[pageHeaderBytes+i*elementBytes:] }
func (p page) getChild(i int) uint64    { return byteOrder.Uint64(p.getElement(i)[8:]) }
func (p page) getMetaRoot() uint64      { return byteOrder.Uint64(p[32:]) }
func (p page) getMetaFreeList() uint64  { return byteOrder.Uint64(p[48:]) }
func (p page) getMetaPageCount() uint64 { return byteOrder.Uint64(p[56:]) }

// getEntry returns no value for a branch.
func (p page) getEntry(index int) (key, value []byte) {
	element := p.getElement(index)
	if p.isBranch() {
		return element[byteOrder.Uint32(element):][:byteOrder.Uint32(element[4:])], nil
	}
	entry, keyBytes := element[byteOrder.Uint32(element[4:]):], byteOrder.Uint32(element[8:])
	return entry[:keyBytes], entry[keyBytes:][:byteOrder.Uint32(element[12:])]
}

// countKeysBelow returns the index of the first key from boundary upward.
func (p page) countKeysBelow(boundary string) int {
	return sort.Search(p.countElements(), func(index int) bool {
		key, _ := p.getEntry(index)
		return string(key) >= boundary
	})
}

// listFreePages decodes a free list, which is sorted.
func (p page) listFreePages() []uint64 {
	count, elements := uint64(p.countElements()), p[pageHeaderBytes:]
	if count == maxHeaderCount {
		count, elements = byteOrder.Uint64(elements), elements[8:]
	}
	numbers := make([]uint64, len(elements[:8*count])/8)
	for index := range numbers {
		numbers[index] = byteOrder.Uint64(elements[8*index:])
	}
	return numbers
}

// pageChecksums identifies the content of a file after one transaction.
type pageChecksums struct {
	MetaPage uint64
	// Values has a CRC-32 for each page. That of a free page has no meaning.
	Values []byte
}

// fileRows reads the state of a file that checksums describes. The zero value is an empty table.
type fileRows struct {
	file      io.ReaderAt
	checksums pageChecksums
	cache     map[uint64]page
}

func (r fileRows) readUnverifiedPage(number uint64) page {
	content := make(page, pageBytes)
	if _, err := r.file.ReadAt(content, int64(number)*pageBytes); err != nil {
		panic(err)
	}
	return content
}

func (r fileRows) readSinglePage(number uint64) page {
	content := r.readUnverifiedPage(number)
	if crc32.ChecksumIEEE(content) != binary.LittleEndian.Uint32(r.checksums.Values[number*crc32.Size:]) {
		panic(fmt.Sprintf("page %d has a wrong checksum", number))
	}
	return content
}

func (r fileRows) readPage(number uint64) page {
	content := r.cache[number]
	if content == nil {
		content = r.readSinglePage(number)
		for index := range content.getOverflow() {
			content = append(content, r.readSinglePage(number+1+index)...)
		}
		r.cache[number] = content
	}
	return content
}

func (r fileRows) readMetaPage() page { return r.readPage(r.checksums.MetaPage) }

// readRoot returns the root of the file's only bucket.
func (r fileRows) readRoot() page {
	_, bucket := r.readPage(r.readMetaPage().getMetaRoot()).getEntry(0)
	if number := byteOrder.Uint64(bucket); number != 0 {
		return r.readPage(number)
	}
	return bucket[bucketHeaderBytes:]
}

func (r fileRows) Scan(boundary string, isDescending bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		if r.file != nil {
			r.scanPage(r.readRoot(), boundary, isDescending, yield)
		}
	}
}

// scanPage returns false once yield has.
func (r fileRows) scanPage(content page, boundary string, isDescending bool, yield func(Row) bool) bool {
	index, step := content.countKeysBelow(boundary), 1
	if isDescending {
		index, step = index-1, -1
	} else if content.isBranch() {
		index = max(index-1, 0)
	}
	for ; index >= 0 && index < content.countElements(); index += step {
		if content.isBranch() {
			if !r.scanPage(r.readPage(content.getChild(index)), boundary, isDescending, yield) {
				return false
			}
		} else if key, value := content.getEntry(index); !yield(Row{string(key), string(value)}) {
			return false
		}
	}
	return true
}

// verifyAffectedPages reads the pages that bbolt needs for changes: those on the path to each key, and
// their neighbors, with which a deletion can merge them. bbolt would trust the sizes in their headers.
func (r fileRows) verifyAffectedPages(changes []Row) {
	r.readPage(r.readMetaPage().getMetaFreeList())
	for level := []page{r.readRoot()}; level[0].isBranch(); {
		var firstKeys []string
		var children []uint64
		for _, parent := range level {
			for index := range parent.countElements() {
				key, _ := parent.getEntry(index)
				firstKeys, children = append(firstKeys, string(key)), append(children, parent.getChild(index))
			}
		}
		isAffected := make([]bool, len(children))
		for _, change := range changes {
			index := max(sort.SearchStrings(firstKeys, change.Key+"\x00")-1, 0)
			if isAffected[index] = true; change.Value == "" {
				isAffected[max(index-1, 0)], isAffected[min(index+1, len(children)-1)] = true, true
			}
		}
		level = nil
		for index, child := range children {
			if isAffected[index] {
				level = append(level, r.readPage(child))
			}
		}
	}
}

// computeNextChecksums describes the file after the transaction that follows r's, whose meta page is given.
// bbolt writes only to free pages. It frees each page that it copies, so verifying those proves that it has copied no damage.
func (r fileRows) computeNextChecksums(metaPage uint64) pageChecksums {
	meta := r.readUnverifiedPage(metaPage)
	next := fileRows{r.file, pageChecksums{metaPage, make([]byte, meta.getMetaPageCount()*crc32.Size)}, map[uint64]page{}}
	previousPageCount := uint64(copy(next.checksums.Values, r.checksums.Values) / crc32.Size)
	var previouslyFree []uint64
	if previousPageCount > 0 {
		previouslyFree = r.readPage(r.readMetaPage().getMetaFreeList()).listFreePages()
	}
	addChecksum := func(number uint64) {
		binary.LittleEndian.PutUint32(next.checksums.Values[number*crc32.Size:], crc32.ChecksumIEEE(r.readUnverifiedPage(number)))
	}
	addChecksum(metaPage)
	for index := range 1 + r.readUnverifiedPage(meta.getMetaFreeList()).getOverflow() {
		addChecksum(meta.getMetaFreeList() + index)
	}
	free := next.readPage(meta.getMetaFreeList()).listFreePages()
	for _, number := range free {
		if _, wasFree := slices.BinarySearch(previouslyFree, number); !wasFree && number < previousPageCount {
			r.readSinglePage(number)
		}
	}
	for _, number := range previouslyFree {
		if _, isFree := slices.BinarySearch(free, number); !isFree {
			addChecksum(number)
		}
	}
	for number := previousPageCount; number < meta.getMetaPageCount(); number++ {
		addChecksum(number)
	}
	return next.checksums
}
