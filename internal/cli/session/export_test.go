package session

var HasWriterGone = hasWriterGone
