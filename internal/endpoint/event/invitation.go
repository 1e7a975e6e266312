package event

// An Invitation is what a party last said of how to reach it directly. Only a driver that has invited it is told. Text may be anything.
type Invitation struct{ From, Text string }

func (Invitation) event() {}
