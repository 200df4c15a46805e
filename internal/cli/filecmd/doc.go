// Package filecmd has the commands that transfer files and run jobs, such as push, pull and run.
package filecmd
