package filecmd

type DownloadResult = downloadResult
