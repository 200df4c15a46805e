package wire

// JoinItems appends the count and the lengths of items to header, and returns the parts of a message: header, and then items, which are not copied.
func JoinItems(header []byte, items [][]byte) [][]byte {
	header = AppendVarints(header, uint64(len(items)))
	for _, item := range items {
		header = AppendVarints(header, uint64(len(item)))
	}
	return append([][]byte{header}, items...)
}

// ReadItems reads the items of JoinItems, which alias the message.
func (r *Reader) ReadItems() (items [][]byte) {
	lengths := make([]int, r.ReadCount())
	for index := range lengths {
		lengths[index] = r.ReadCount()
	}
	for _, length := range lengths {
		if r.RejectIf(length > r.CountUnreadBytes()); r.HasFailed() {
			return nil
		}
		items = append(items, r.ReadFixedBytes(length))
	}
	return items
}
