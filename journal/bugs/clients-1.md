# The HTTP proxy dropped bytes of an upload

A model tester of the clients saw 256 KiB missing after an early response: net/http discards the request body then. The proxy now relays the connection and changes only headers. A first attempt always added `Connection: close`, at which curl stopped uploading. Test: TestHTTPProxyRelaysBodyAfterResponse. Cost: one local connection per request.
