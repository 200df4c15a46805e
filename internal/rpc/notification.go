package rpc

// Notification names a one-way message to a named gateway. It arrives at most once.
type Notification[Message any] string

// Send sends message to the gateway, which may be this node.
func (n Notification[Message]) Send(router *Router, to string, message Message) {
	content := messageContent{value: &message}
	if to == router.config.Name {
		router.config.Loop.Post(func() { router.acceptNotification(string(n), content) })
	} else {
		router.sendMessage(to, header{Kind: kindNotify, Method: string(n)}, content)
	}
}

// Handle sets the receiver of the notification.
func (n Notification[Message]) Handle(router *Router, handler func(Message)) {
	router.handlers[string(n)] = func(call *incoming, content messageContent) {
		message, _, err := decodeContent[Message](content)
		if err != nil || call != nil {
			router.MalformedCount.Add(1)
			call.cancelCall()
			return
		}
		handler(message)
	}
}

func (r *Router) acceptNotification(name string, content messageContent) {
	if handler := r.handlers[name]; handler != nil {
		handler(nil, content)
	} else {
		r.MalformedCount.Add(1)
	}
}
