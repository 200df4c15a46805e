package node

import (
	"encoding/json"
	"fmt"
	"strings"
)

// checkRepeatedKeys reads one value, and stops after a key that its object already has: encoding/json would merge the two values.
// isStruct says that the value's own keys match in any letter case.
func checkRepeatedKeys(decoder *json.Decoder, isStruct bool) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	isSeen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			key, _ := token.(string)
			if isStruct {
				key = strings.ToLower(key)
			}
			if isSeen[key] {
				return fmt.Errorf("the key %.80q is repeated; merge its values", token)
			}
			isSeen[key] = true
		}
		if err := checkRepeatedKeys(decoder, false); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
