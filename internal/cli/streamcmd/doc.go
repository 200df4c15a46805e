// Package streamcmd has the commands that open and inspect streams, such as send, proxy and connect.
package streamcmd
