package protocol

import "syscall"

const largeFileFlag = syscall.O_LARGEFILE
