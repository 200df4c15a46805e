package rawio

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/ipv4"
)

func startPoller(t testing.TB) *Poller {
	poller, err := NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	go poller.Run()
	t.Cleanup(poller.Close)
	return poller
}

func openSocketPair(t *testing.T) (sender, receiver *Datagram) {
	wrapSocket := func(socket *net.UDPConn, err error) (wrapped *Datagram) {
		if err == nil {
			wrapped, err = NewDatagram(socket)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { wrapped.Close() })
		return wrapped
	}
	listener, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	receiver = wrapSocket(listener, err)
	return wrapSocket(net.DialUDP("udp", nil, listener.LocalAddr().(*net.UDPAddr))), receiver
}

func receiveValue[T any](t *testing.T, source chan T) (value T) {
	t.Helper()
	select {
	case value = <-source:
	case <-time.After(30 * time.Second):
		t.Fatal("timeout while receiving")
	}
	return value
}

func TestBatchSocketRepliesInEachAddressFamily(t *testing.T) {
	for _, hosts := range [][2]net.IP{{nil, {127, 0, 0, 1}}, {{127, 0, 0, 1}, {127, 0, 0, 1}}, {nil, net.IPv6loopback}} {
		listener, err := net.ListenUDP("udp", &net.UDPAddr{IP: hosts[0]})
		if err != nil {
			t.Fatal(err)
		}
		socket, err := NewBatchSocket(listener)
		if err != nil {
			t.Fatal(err)
		}
		finished := make(chan bool)
		go func() {
			defer close(finished)
			messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 10)}}}
			for _, err := socket.ReadBatch(messages, 0); err == nil; _, err = socket.ReadBatch(messages, 0) {
				_, _ = socket.WriteBatch([]ipv4.Message{{Buffers: [][]byte{messages[0].Buffers[0][:messages[0].N], {'!'}}, Addr: messages[0].Addr}}, 0)
			}
		}()
		client, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: hosts[1], Port: socket.LocalAddr().(*net.UDPAddr).Port})
		if err != nil {
			t.Fatal(err)
		}
		_ = client.SetDeadline(time.Now().Add(30 * time.Second))
		_, _ = client.Write([]byte("echo"))
		reply := make([]byte, 10)
		if count, err := client.Read(reply); string(reply[:count]) != "echo!" {
			t.Errorf("the reply at %v is %q, with error %v", hosts, reply[:count], err)
		}
		client.Close()
		socket.Close()
		receiveValue(t, finished)
	}
}

func TestICMPErrorDoesNotDiscardALaterWrite(t *testing.T) {
	address := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}
	other, err := net.ListenUDP("udp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	// A socket that is connected elsewhere holds the port, and refuses the datagram.
	refusing, err := net.DialUDP("udp", address, other.LocalAddr().(*net.UDPAddr))
	if err != nil {
		t.Fatal(err)
	}
	dialed, err := net.DialUDP("udp", nil, refusing.LocalAddr().(*net.UDPAddr))
	if err != nil {
		t.Fatal(err)
	}
	sender, _ := NewDatagram(dialed)
	receiver, _ := NewDatagram(refusing)
	defer sender.Close()
	defer receiver.Close()
	sender.WriteSegments([]byte{1}, 1)
	_ = receiver.Connect(encodeAddress(dialed.LocalAddr().(*net.UDPAddr).AddrPort()))
	sender.WriteSegments([]byte{2}, 1)
	received := make(chan byte, 2)
	_ = startPoller(t).AddTask(func() { receiver.ReadBatch(func(message Message) { received <- message.Data[0] }) }).WatchSocket(receiver)
	if receiveValue(t, received) != 2 {
		receiveValue(t, received)
	}
}

func TestDeferredInputIsReadAtItsDeadline(t *testing.T) {
	sender, receiver := openSocketPair(t)
	readTimes := make(chan time.Duration, 2)
	task := startPoller(t).AddTask(func() { receiver.ReadBatch(func(Message) { readTimes <- ReadTime() }) })
	if err := task.WatchSocket(receiver); err != nil {
		t.Fatal(err)
	}
	deadline := ReadTime() + 50*time.Millisecond
	task.DeferInput(deadline)
	sender.WriteSegments([]byte{1}, 1)
	if readTime := receiveValue(t, readTimes); readTime < deadline {
		t.Errorf("the datagram was read at %s, expected at least %s", readTime, deadline)
	}
	sender.WriteSegments([]byte{2}, 1)
	receiveValue(t, readTimes)
}

func TestSlowTaskLeavesThePollerAndNeverOverlapsItself(t *testing.T) {
	poller, started, resume, finished := startPoller(t), make(chan int32), make(chan bool), make(chan bool)
	var activeCount atomic.Int32
	slow := poller.AddTask(func() {
		defer activeCount.Add(-1)
		started <- activeCount.Add(1)
		time.Sleep(2 * maxInlineDuration)
		<-resume
	})
	quick := poller.AddTask(func() { finished <- true })
	slow.Wake()
	for index := range 4 {
		if count := receiveValue(t, started); count != 1 {
			t.Fatalf("%d calls overlap", count)
		}
		if index < 3 {
			slow.Wake()
		}
		if index > 0 {
			quick.SetDeadline(ReadTime() + time.Millisecond)
			receiveValue(t, finished)
		}
		resume <- true
	}
}

func TestMessageHasItsArrivalTimeUnlessTheWallClockStepped(t *testing.T) {
	sender, receiver := openSocketPair(t)
	data := bytes.Repeat([]byte("datagram"), 400)
	hasArrivalTime := func(step time.Duration) (isEarlier bool) {
		sender.WriteSegments(data, 1000)
		receiver.wallOffset -= step
		var received [][]byte
		for readAt := ReadTime(); len(received) < 4 && ReadTime() < readAt+30*time.Second; {
			receiver.ReadBatch(func(message Message) {
				for datagram := range message.SplitDatagrams() {
					received, isEarlier = append(received, bytes.Clone(datagram)), message.ArrivedAt < readAt
				}
			})
		}
		if !bytes.Equal(bytes.Join(received, nil), data) || len(received) != 4 {
			t.Fatalf("%d datagrams arrived, expected 4 with the written content", len(received))
		}
		return isEarlier
	}
	// The kernel enables timestamps in the background.
	for start := ReadTime(); !hasArrivalTime(0); time.Sleep(time.Millisecond) {
		if ReadTime() > start+30*time.Second {
			t.Fatal("no message has a timestamp")
		}
	}
	if hasArrivalTime(time.Second) {
		t.Error("a timestamp from before a clock step was used")
	}
}

// BenchmarkWakeupOfManyTasks reports the CPU time that the poller adds to a task, at the load of a gateway with 100 busy stations.
func BenchmarkWakeupOfManyTasks(b *testing.B) {
	const taskCount, taskDuration = 100, 40 * time.Microsecond
	poller, tasks := startPoller(b), make([]*Task, taskCount)
	var pending sync.WaitGroup
	for index := range tasks {
		tasks[index] = poller.AddTask(func() {
			for end := ReadTime() + taskDuration; ReadTime() < end; {
			}
			pending.Done()
		})
	}
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	for b.Loop() {
		pending.Add(taskCount)
		deadline := ReadTime() + time.Millisecond
		for _, task := range tasks {
			task.SetDeadline(deadline)
		}
		pending.Wait()
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	cpuTime := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(cpuTime)/float64(b.N*taskCount)-float64(taskDuration), "cpu-ns/task")
}
