package edge

import (
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/edge/dialpace"
	"github.com/kovarra-orbital/passvpn/internal/tcp"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file saves the exchange count of an SSH login, so that the next process can tell a stalled login from an idle session.
// The count is one byte after the connection's record, which tcp.DecodeRecord ignores.

// savedLogin is the connection record of a login to a payload, and the latest count that was saved with it.
type savedLogin struct {
	record        tcp.Record
	exchangeCount int
	// isSSH is false until the port or a banner has shown the protocol.
	isSSH, isSaving bool
}

func (l *savedLogin) encodeConnection() []byte {
	return append(l.record.Encode(), byte(l.exchangeCount))
}

// encodeAcceptedConnection sets s.login if the connection may be a login to a payload.
func (s *stream) encodeAcceptedConnection(record tcp.Record) []byte {
	if s.peer.isPayload() {
		s.login = &savedLogin{record: record, isSSH: s.peer.pacer.IsSSHPort(record.Flow.Peer.Port())}
	}
	if s.login == nil || !s.login.isSSH {
		return record.Encode()
	}
	return s.login.encodeConnection()
}

// adoptLogin has the pacer count a connection that an earlier process dialled.
func (s *stream) adoptLogin() {
	info := s.info
	var record tcp.Record
	if suffix, err := wire.Decode(info.Connection, &record); err == nil && len(suffix) > 0 {
		s.login = &savedLogin{record: record, exchangeCount: int(suffix[0]), isSSH: true}
	}
	port := info.Spec.PayloadAddress.Port()
	if status := &s.status; s.login == nil {
		s.ticket = s.peer.pacer.AdoptLogin(port, status.Delivered, status.Saved)
	} else {
		s.ticket = s.peer.pacer.AdoptCountedLogin(port, status.Delivered, status.Saved, s.login.exchangeCount)
	}
}

// saveLogin starts the commit of a higher exchange count, unless one is in progress.
func (p *pump) saveLogin() {
	login := p.login
	if login == nil || login.exchangeCount >= dialpace.MaxSavedExchangeCount || login.isSaving {
		return
	}
	if !login.isSSH && !p.peer.pacer.IsSSHPort(login.record.Flow.Peer.Port()) {
		if !p.isPaced {
			p.login = nil
		}
		return
	}
	count := p.ticket.CountExchanges()
	if login.isSSH && count <= login.exchangeCount {
		return
	}
	login.exchangeCount, login.isSSH = count, true
	request := custody.Attach{Connection: login.encodeConnection(), IsEstablished: true}
	login.isSaving = true
	p.attachment.SaveConnection(request, func(error) { // After an error, the next process counts the login as stalled.
		login.isSaving = false
		p.queueStep()
	})
}
