package segment

import (
	"slices"
	"time"
)

// This file coordinates the holders of a stream that several have parts or copies of.

const (
	// maxTrackedCount bounds the streams of a subscription that announcements can add, since a holder can invent them.
	maxTrackedCount = 1 << 16
	// A recorder that has sent only duplicates of a stream for raceTime has lost it to another holder, and is paused for racePauseTime.
	raceTime      = 500 * time.Millisecond
	racePauseTime = 5 * time.Second
)

// trackAnnounced has the holder told the position of each stream from now on.
func (f *Fetcher) trackAnnounced(now time.Duration, s *subscription, delivery *Delivery) {
	for _, announced := range delivery.Announced {
		if s.streams[announced.Stream] == nil && len(s.streams) >= maxTrackedCount {
			continue
		}
		result := ResultAccepted
		if announced.Start > f.config.Consumer.GetPosition(announced.Stream).Next {
			result = ResultGap
		}
		s.applyResult(now, delivery.RequestCount, announced, result)
		s.streams[announced.Stream].isAnnounced = true
	}
}

// judgeRace pauses an announced stream whose segments keep arriving after another holder's. A station announces nothing, because its segments cannot wait.
func (f *Fetcher) judgeRace(now time.Duration, s *subscription, number uint64, result Result) {
	switch stream := s.streams[number]; {
	case result == ResultAccepted:
		stream.acceptedAt, stream.duplicateSince = now, 0
	case !stream.isAnnounced || now < stream.pausedUntil:
		stream.duplicateSince = 0
	case stream.duplicateSince == 0:
		stream.duplicateSince = now
	case now-stream.duplicateSince >= raceTime && slices.ContainsFunc(f.subscriptions, func(other *subscription) bool {
		return other.streams[number] != nil && other.streams[number].acceptedAt > now-raceTime
	}):
		stream.pausedUntil = now + racePauseTime
	}
}
