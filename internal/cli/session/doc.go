// Package session is what all commands share: the profile and its client, standard input and output, flag values and exit codes.
package session
