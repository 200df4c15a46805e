package linkdriver

import (
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file carries the key of the data segments across a restart of the spacecraft's process.

type storedKey struct {
	BootID uint64
	link.SavedKey
}

// resumeKey needs the rollback counter's proof that no stream is connected twice.
func (s *Space) resumeKey() {
	if s.config.KeyFile.FS == nil || !s.config.HasCounter {
		return
	}
	var stored storedKey
	if data, err := s.config.KeyFile.Load(); err == nil && wire.DecodeCheckedFile(data, &stored) == nil && stored.BootID == s.config.BootID {
		s.endpoint.ResumeKey(s.config.Loop.Now(), stored.SavedKey, s.config.Clock.Now() != 0)
	}
}

func (s *Space) saveKey(key link.SavedKey) {
	if s.config.KeyFile.FS == nil {
		return
	}
	if s.unsavedKeys = append(s.unsavedKeys, key); len(s.unsavedKeys) == 1 {
		s.writeNextKey()
	}
}

func (s *Space) writeNextKey() {
	var err error
	data := wire.EncodeCheckedFile(storedKey{s.config.BootID, s.unsavedKeys[0]})
	s.config.Loop.RunInBackground(func() { err = s.config.KeyFile.Save(data) }, func() {
		if err != nil {
			s.config.Logger.Warn("cannot save the downlink's key, so a restart will need a two-way pass", "error", err)
		}
		if s.unsavedKeys = s.unsavedKeys[1:]; len(s.unsavedKeys) > 0 {
			s.writeNextKey()
		}
	})
}
