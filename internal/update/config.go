package update

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
)

// PrivateKeySetting is omitted from a manifest, which the gateways can read.
const PrivateKeySetting = "link_private_key"

// fixedSettings locate the saved data and name its owner. With another value, a trial would pass without having read that data.
// With another link_authority_public_key, it would pass, and the spacecraft would then refuse every update.
var fixedSettings = []string{"id", "name", "prefix", "data_dir", "counter_file", "link_authority_public_key"}

// completeConfig returns the text of a manifest's configuration. It decodes no value, because a new executable may have further settings.
func completeConfig(received map[string]json.RawMessage, runningText string) (string, error) {
	var running map[string]json.RawMessage
	if err := json.Unmarshal([]byte(runningText), &running); err != nil {
		return "", err
	}
	for _, key := range fixedSettings {
		if !bytes.Equal(received[key], running[key]) {
			return "", fmt.Errorf("the configuration has %s %.200s, expected %s; an update cannot change it", key, received[key], running[key])
		}
	}
	for key := range received {
		if strings.ContainsFunc(key, func(character rune) bool { return character > 'z' || 'A' <= character && character <= 'Z' }) { // The decoder would fold it to another key.
			return "", fmt.Errorf("the configuration has the key %.80q, expected lower-case ASCII", key)
		}
	}
	completed := maps.Clone(received)
	completed[PrivateKeySetting] = running[PrivateKeySetting]
	text, err := json.Marshal(completed)
	return string(text), err
}

// trafficSettings locate the saved data, and say whose traffic the spacecraft takes. No contact depends on them.
var trafficSettings = []string{"id", "prefix", "data_dir", "counter_file", "counter_on_data_device", "payloads", "queue_limit_bytes", "downlink_limit_bytes"}

// mergeLinkSettings returns the configuration earlierText with the trafficSettings of currentText, and whether that differs from currentText.
func mergeLinkSettings(currentText, earlierText string) (mergedText string, isChanged bool) {
	var current, merged map[string]json.RawMessage
	if json.Unmarshal([]byte(currentText), &current) != nil || json.Unmarshal([]byte(earlierText), &merged) != nil || merged == nil {
		return "", false
	}
	for _, key := range trafficSettings {
		if delete(merged, key); current[key] != nil {
			merged[key] = current[key]
		}
	}
	compactCurrent, _ := json.Marshal(current) // Both have been decoded from JSON.
	compactMerged, _ := json.Marshal(merged)
	return string(compactMerged), !bytes.Equal(compactMerged, compactCurrent)
}
