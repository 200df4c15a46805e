package session

import (
	"crypto/aes"
	"slices"
)

// This file lets another thread encrypt or decrypt a batch of frames. A Session's own state stays with its owner. See journal/gigabit-passes.md.

// DeferredSeals has the plaintext of frames whose space in one buffer is still unwritten. The zero value is empty.
type DeferredSeals struct {
	frames    []deferredFrame
	plaintext []byte
}

type deferredFrame struct {
	cipher                            epochCipher
	number                            uint64
	start, headerEnd, plaintextLength int
}

// DeferSeals has Seal and SealLong write only each frame's header, until it is called with nil.
func (s *Session) DeferSeals(deferred *DeferredSeals) { s.deferred = deferred }

func (d *DeferredSeals) addFrame(buffer []byte, start int, cipher epochCipher, number uint64, plaintext []byte) []byte {
	d.frames, d.plaintext = append(d.frames, deferredFrame{cipher, number, start, len(buffer), len(plaintext)}), append(d.plaintext, plaintext...)
	sealedBytes := len(plaintext) + cipher.aead.Overhead()
	return slices.Grow(buffer, sealedBytes+aes.BlockSize)[:len(buffer)+sealedBytes]
}

// SealFrames completes the frames in buffer, which must be the one that they were appended to or a copy, and empties d. Any thread may call it.
func (d *DeferredSeals) SealFrames(buffer []byte) []byte {
	buffer, plaintext, nonce := slices.Grow(buffer, aes.BlockSize), d.plaintext, new([12]byte)
	for _, frame := range d.frames {
		// Encrypt may overwrite what follows the tag.
		following := (*[aes.BlockSize - hopTagBytes]byte)(buffer[frame.headerEnd+frame.plaintextLength+frame.cipher.aead.Overhead() : cap(buffer)])
		saved := *following
		frame.cipher.nonce = nonce
		frame.cipher.Encrypt(buffer[:frame.headerEnd], frame.number, buffer[frame.start:frame.headerEnd], plaintext[:frame.plaintextLength])
		*following, plaintext = saved, plaintext[frame.plaintextLength:]
	}
	clear(d.frames)
	d.frames, d.plaintext = d.frames[:0], d.plaintext[:0]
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
// Once that has ended, Open must get them in order. It may get earlier frames meanwhile. Frames that need a new key are left to Open.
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
	s.opened = opened
	return func() {
		nonce := new([12]byte)
		for index := range opened {
			next := &opened[index]
			next.cipher.nonce = nonce
			next.plaintext, next.err = s.decryptFrame(next.cipher, next.number, next.frame, next.headerBytes)
		}
	}
}
