package inbox

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

// groupParts returns the streams of each file that has parts, by offset. Of two copies of a part, one that is not archived is first, and then the longer.
func (c *Collector) groupParts(streams []Stream) (groups [][]Stream) {
	type fileKey struct {
		payload, transferID string
		file                protocol.File
		modifiedAt          int64
	}
	indexes := map[fileKey]int{}
	for _, stream := range streams {
		header, isPart := c.partHeaders[stream]
		if !isPart {
			continue
		}
		// Release 0.4 gave the parts of one transfer two names if their payload was removed in between.
		payloadKey, transferKey := fileKey{stream.Payload, "", header.File, header.ModifiedAt}, fileKey{"", header.TransferID, header.File, header.ModifiedAt}
		index, isKnown := indexes[payloadKey]
		if !isKnown && header.TransferID != "" {
			index, isKnown = indexes[transferKey]
		}
		if !isKnown {
			index, groups = len(groups), append(groups, nil)
		}
		indexes[payloadKey], indexes[transferKey], groups[index] = index, index, append(groups[index], stream)
	}
	rankArchivedLast := func(part Stream) int {
		if _, isArchived := c.archivedParts.Load(part); isArchived {
			return 1
		}
		return 0
	}
	for _, parts := range groups {
		slices.SortFunc(parts, func(a, b Stream) int {
			return cmp.Or(cmp.Compare(c.partHeaders[a].Offset, c.partHeaders[b].Offset), rankArchivedLast(a)-rankArchivedLast(b), cmp.Compare(b.Bytes, a.Bytes))
		})
	}
	return groups
}

func (c *Collector) collectParts(ctx context.Context, parts []Stream) (isComplete bool, err error) {
	header := c.partHeaders[parts[0]]
	var selected []Stream
	var endOffset int64
	for _, stream := range parts {
		if part := c.partHeaders[stream]; part.Offset == endOffset && part.PartBytes > 0 && !c.isIncompletePart(stream) {
			selected, endOffset = append(selected, stream), endOffset+part.PartBytes
		}
	}
	finishParts := func(file StoredFile) error {
		file.LastPart = selected[len(selected)-1]
		file.LastPart.ID = getSourceID(file.LastPart.ID)
		if file.OriginID = getSourceID(file.OriginID); file.IsFromOwnParts || slices.ContainsFunc(parts, func(part Stream) bool { return getSourceID(part.ID) == file.OriginID }) {
			file.Stream.ID, file.IsFromOwnParts = file.OriginID, true
		}
		for _, part := range parts {
			if id := c.partHeaders[part].TransferID; id != "" && !slices.Contains(file.TransferIDs, id) {
				file.TransferIDs = append(file.TransferIDs, id)
			}
		}
		return c.Source.FinishStreams(ctx, parts, []StoredFile{file})
	}
	if endOffset != header.Bytes || len(selected) == 0 {
		// After a reboot, the agent repeats the parts whose confirmation it missed. The others may be finished already.
		file, _, isStored, err := c.describeFile(ctx, parts[0], header)
		if selected = parts; file.IsFromOwnParts {
			err = finishParts(file)
		} else if isStored {
			err = c.Source.FinishStreams(ctx, parts, nil)
		}
		return isStored, wrapError(parts[0], err)
	}
	if file, isJoined, err := c.joinParts(ctx, selected); isJoined && err == nil {
		return true, wrapError(parts[0], finishParts(file))
	} else if isJoined {
		return true, wrapError(parts[0], err)
	}
	reader, writer := io.Pipe()
	isDiscarded := make(chan bool, 1)
	go func() {
		err := c.copyParts(ctx, selected, writer)
		_ = writer.CloseWithError(err)
		isDiscarded <- errors.Is(err, errIncompleteCopy)
	}()
	file, err := c.storeFile(ctx, parts[0], header, header.NewVerifyingReader(reader))
	if _ = reader.Close(); <-isDiscarded {
		return false, nil
	}
	if err == nil {
		err = finishParts(file)
	} else if formatErr := err; isFormatError(formatErr) && !slices.ContainsFunc(selected, isMovedPart) { // A user can replace a moved part.
		return true, visitConcurrently(nil, selected, func(part Stream) error { return c.storeRawStream(ctx, part, formatErr) })
	}
	return true, wrapError(parts[0], err)
}

// omitLastInboxPart returns parts without one that must stay in the inbox, because a gateway collects only while that has a stream.
func omitLastInboxPart(parts []Stream) []Stream {
	parts = slices.DeleteFunc(slices.Clone(parts), isMovedPart)
	return parts[:max(len(parts)-1, 0)]
}

func (c *Collector) isIncompletePart(part Stream) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.incompleteParts[part]
}

// updateIncompleteParts forgets the incomplete parts that are gone, have another length, or have been completed.
func (c *Collector) updateIncompleteParts(ctx context.Context) {
	earlier := c.incompleteParts
	c.incompleteParts = map[Stream]bool{}
	for part := range earlier {
		if _, isListed := c.partHeaders[part]; isListed && (!c.CanMovedPartsChange || c.copyPart(ctx, part, io.Discard) != nil) {
			c.incompleteParts[part] = true
		}
	}
}

func (c *Collector) copyPart(ctx context.Context, part Stream, output io.Writer) error {
	return c.readStream(ctx, part, func(header protocol.Receipt, content io.Reader) error {
		_, err := io.CopyN(output, content, header.PartBytes)
		return err
	})
}

func (c *Collector) reportUnusablePart(part Stream) {
	if c.OnUnusablePart != nil {
		c.OnUnusablePart(getPartName(part))
	}
}

// finishStoredTransfers finishes the parts whose file has been stored, also if its consumer has removed it since.
func (c *Collector) finishStoredTransfers(ctx context.Context) error {
	partsByTransfer := map[string][]Stream{}
	for part, header := range c.partHeaders {
		if header.TransferID != "" && c.IsTransferStored != nil {
			partsByTransfer[header.TransferID] = append(partsByTransfer[header.TransferID], part)
		}
	}
	for transferID, parts := range partsByTransfer {
		isStored, err := c.IsTransferStored(ctx, transferID)
		if err == nil && isStored {
			err = c.Source.FinishStreams(ctx, parts, nil)
			for _, part := range parts {
				delete(c.partHeaders, part)
			}
		}
		if err != nil {
			return wrapError(parts[0], err)
		}
	}
	return nil
}

// copyParts stops at an incomplete part, and discards it if it is in the inbox.
// A moved one stays until its file is stored or abandoned, because it may be the only copy, which another program is still writing.
func (c *Collector) copyParts(ctx context.Context, parts []Stream, output io.Writer) error {
	for _, stream := range parts {
		switch err := c.copyPart(ctx, stream, output); {
		case errors.Is(err, errIncompleteCopy) && isMovedPart(stream):
			c.mutex.Lock()
			c.incompleteParts[stream] = true
			c.mutex.Unlock()
			c.reportUnusablePart(stream)
			return err
		case errors.Is(err, errIncompleteCopy):
			if err := c.confirmIncompleteCopy(ctx, stream); !errors.Is(err, errIncompleteCopy) {
				return err
			}
			return cmp.Or(hideCause(c.Source.DiscardStream(ctx, stream)), err)
		case err != nil:
			return err
		}
	}
	return nil
}

// discardAbandonedParts discards the parts of each transfer that its agent has ended, and then the stream that says so.
func (c *Collector) discardAbandonedParts(ctx context.Context) error {
	for notice, transferID := range c.abandonments {
		for part, header := range c.partHeaders {
			if part.Payload != notice.Payload || header.TransferID != transferID {
				continue
			}
			if err := c.Source.DiscardStream(ctx, part); err != nil {
				return wrapError(part, err)
			}
			delete(c.partHeaders, part)
		}
		if err := c.Source.DiscardStream(ctx, notice); err != nil {
			return wrapError(notice, err)
		}
	}
	return nil
}
