package session

import (
	"os"
	"path/filepath"
)

const StateVariable = "PASSVPN_STATE_DIR"

func GetStateDirectory() (string, error) {
	if directory := os.Getenv(StateVariable); directory != "" {
		return directory, nil
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", NewUsageError("%v; set %s", err, StateVariable)
	}
	return filepath.Join(cacheDirectory, "passvpn"), nil
}
