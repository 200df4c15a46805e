package session

import (
	"fmt"
	"io"

	filetable "github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// ParseInput calls parse on a file, and prefixes its error with path.
func (s *Session) ParseInput(path string, parse func(io.Reader) error) error {
	input, closeInput, err := s.OpenInput(path)
	if err != nil {
		return err
	}
	defer closeInput()
	if err := parse(input); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (s *Session) PrintUnknownField(name string) {
	s.PrintNotice("%s", filetable.DescribeUnknownField(name))
}
