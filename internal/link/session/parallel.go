package session

import (
	"crypto/aes"
	"slices"
)

// This file lets another thread encrypt or decrypt a batch of frames. A Session's own state stays with its owner. See journal/gigabit-passes.md.

// DeferredSeals has the frames in one buffer whose plaintext is incomplete and not yet encrypted. The zero value is empty.
type DeferredSeals struct{ frames []deferredFrame }

type deferredFrame struct {
	cipher epochCipher
	number uint64
	// The buffer has the plaintext from headerEnd to tailStart, and space for tail.
	start, headerEnd, tailStart int
	tail                        []byte
}

// DeferSeals has Seal and SealLong leave the encryption to deferred, until it is called with nil.
func (s *Session) DeferSeals(deferred *DeferredSeals) { s.deferred = deferred }

func (d *DeferredSeals) addFrame(buffer []byte, start int, cipher epochCipher, number uint64, head, tail []byte) []byte {
	d.frames = append(d.frames, deferredFrame{cipher, number, start, len(buffer), len(buffer) + len(head), tail})
	buffer = append(buffer, head...)
	restBytes := len(tail) + cipher.aead.Overhead()
	return slices.Grow(buffer, restBytes+aes.BlockSize)[:len(buffer)+restBytes]
}

// SealFrames completes the frames in buffer, which must be the one that they were appended to or a copy, and empties d. Any thread may call it.
func (d *DeferredSeals) SealFrames(buffer []byte) []byte {
	buffer, nonce := slices.Grow(buffer, aes.BlockSize), new([12]byte)
	for _, frame := range d.frames {
		end := frame.tailStart + copy(buffer[frame.tailStart:], frame.tail)
		// Encrypt may overwrite what follows the tag.
		following := (*[aes.BlockSize - hopTagBytes]byte)(buffer[end+frame.cipher.aead.Overhead() : cap(buffer)])
		saved := *following
		frame.cipher.nonce = nonce
		frame.cipher.Encrypt(buffer[:frame.headerEnd], frame.number, buffer[frame.start:frame.headerEnd], buffer[frame.headerEnd:end])
		*following = saved
	}
	clear(d.frames)
	d.frames = d.frames[:0]
	return buffer
}

// openedFrame is a frame that OpenAhead decrypts. plaintext is valid once its task has ended.
type openedFrame struct {
	frame, plaintext []byte
	cipher           epochCipher
	number           uint64
	headerBytes      int
	err              error
}

// OpenAhead takes ownership of the data frames among frames, and returns the task that decrypts them, which any thread may run.
// Once that has ended, Open must get them in order. It may get earlier frames meanwhile, and OpenAhead later ones. Frames that need a new key are left to Open.
func (s *Session) OpenAhead(frames [][]byte) (task func()) {
	opened := make([]openedFrame, 0, len(frames))
	for _, frame := range frames {
		if GetKind(frame) != KindData || !s.IsAddressed(frame) {
			continue
		}
		number, headerBytes := s.expandNumber(frame)
		if cipher, isCached := s.opener.findCipher(number); isCached {
			opened = append(opened, openedFrame{frame: frame, cipher: cipher, number: number, headerBytes: headerBytes})
		}
	}
	if len(opened) > 0 {
		s.opened = append(s.opened, opened)
	}
	return func() {
		nonce := new([12]byte)
		for index := range opened {
			next := &opened[index]
			next.cipher.nonce = nonce
			next.plaintext, next.err = s.decryptFrame(next.cipher, next.number, next.frame, next.headerBytes)
		}
	}
}
