package telephone

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/emiago/sipgo"
	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline/internal/telephone/line"
)

// partWithin is how long a far end is given to take our last word.
const partWithin = 5 * time.Second

// A session is one that we began, or one that we answered.
type session interface {
	Bye(context.Context) error
	Close() error
	SetRemoteTarget(*sip.Uri)
	ReadRequest(*sip.Request, sip.ServerTransaction) error
}

// A dialog is a telephone call that has been answered.
type dialog struct {
	id      string
	session session
	line    *line.Line
	end     context.CancelCauseFunc
	// gone is set once the far end has hung up, or never came.
	gone atomic.Bool
	// changing is held while an offer is answered, and acks takes the ACK that ends that.
	changing sync.Mutex
	acks     chan *sip.Request
}

func (a *agent) track(id string, s session, by *line.Line, end context.CancelCauseFunc) *dialog {
	d := &dialog{id: id, session: s, line: by, end: end, acks: make(chan *sip.Request, 4)}
	a.byID.Store(id, d)
	return d
}

// find returns the dialog of a request from its far end, or nil. One of its tags is our own random one.
func (a *agent) find(req *sip.Request) *dialog {
	for _, idOf := range []func(*sip.Request) (string, error){sip.DialogIDFromRequestUAS, sip.DialogIDFromRequestUAC} {
		if id, err := idOf(req); err == nil {
			if d, ok := a.byID.Load(id); ok {
				return d.(*dialog)
			}
		}
	}
	return nil
}

func (a *agent) hangUp(d *dialog) {
	ctx, cancel := context.WithTimeout(context.Background(), partWithin)
	defer cancel()
	if !d.gone.Load() {
		_ = d.session.Bye(ctx) // it hears no more in any case
	}
	d.session.Close()
	a.byID.Delete(d.id)
}

func (a *agent) route(server *sipgo.Server, answer sipgo.RequestHandler) {
	within := func(h func(*dialog, *sip.Request, sip.ServerTransaction)) sipgo.RequestHandler {
		return func(req *sip.Request, tx sip.ServerTransaction) {
			if d := a.find(req); d == nil {
				respond(req, tx, sip.StatusCallTransactionDoesNotExists, "No Such Call")
			} else if d.session.ReadRequest(req, tx) != nil {
				respond(req, tx, sip.StatusInternalServerError, "Out Of Order")
			} else {
				h(d, req, tx)
			}
		}
	}
	server.OnInvite(func(req *sip.Request, tx sip.ServerTransaction) {
		switch {
		case req.To() == nil || req.From() == nil || req.CallID() == nil:
			respond(req, tx, sip.StatusBadRequest, "Bad Request")
		case req.To().Params.Has("tag"):
			within(a.change)(req, tx)
		case a.guard.admits(req, tx):
			answer(req, tx)
		}
	})
	server.OnUpdate(within(a.change))
	server.OnInfo(within(takeInfo))
	server.OnBye(within(func(d *dialog, req *sip.Request, tx sip.ServerTransaction) {
		d.gone.Store(true)
		respond(req, tx, sip.StatusOK, "OK")
		d.end(hungUp)
	}))
	server.OnAck(func(req *sip.Request, _ sip.ServerTransaction) {
		if d := a.find(req); d != nil {
			select {
			case d.acks <- req:
			default:
			}
		}
	})
	server.OnOptions(func(req *sip.Request, tx sip.ServerTransaction) { respond(req, tx, sip.StatusOK, "OK") })
}

// accept answers a new call, and returns nil unless its caller has confirmed that. Only then is it known to be at its address.
func (a *agent) accept(ctx context.Context, req *sip.Request, tx sip.ServerTransaction, by *line.Line, end context.CancelCauseFunc) *dialog {
	s, err := a.dialogs.ReadInvite(req, tx)
	if err != nil {
		respond(req, tx, sip.StatusBadRequest, "Bad Request")
		return nil
	}
	d := a.track(s.ID, s, by, end)
	d.changing.Lock()
	defer d.changing.Unlock()
	ack := a.negotiate(ctx, d, s.InviteRequest, tx, func(res *sip.Response) { s.InviteResponse = res })
	if ack == nil || s.ReadAck(ack, nil) != nil {
		d.gone.Store(true)
		a.hangUp(d)
		return nil
	}
	return d
}

// change takes a new offer, as for hold, or the mere renewal of a session.
func (a *agent) change(d *dialog, req *sip.Request, tx sip.ServerTransaction) {
	// The ACK that ends the last change may be a moment behind this one.
	d.changing.Lock()
	defer d.changing.Unlock()
	a.negotiate(context.Background(), d, req, tx, func(*sip.Response) {
		if contact := req.Contact(); contact != nil {
			d.session.SetRemoteTarget(&contact.Address)
		}
	})
}

// negotiate answers an INVITE or an UPDATE, and gives agreed the answer first if that is a yes. It returns the ACK, if one came.
func (a *agent) negotiate(ctx context.Context, d *dialog, req *sip.Request, tx sip.ServerTransaction, agreed func(*sip.Response)) *sip.Request {
	res := sip.NewResponseFromRequest(req, sip.StatusOK, "OK", nil)
	res.AppendHeader(a.dialogs.ContactHDR.Clone())
	offers := len(req.Body()) == 0 && req.IsInvite()
	if offers {
		res.SetBody(d.line.Offer())
	} else if len(req.Body()) > 0 {
		body, err := d.line.Answer(req.Body(), sourceOf(req))
		if err != nil {
			respond(req, tx, sip.StatusNotAcceptableHere, "Not Acceptable Here", sip.NewHeader("Warning", "399 harborline "+strconv.QuoteToASCII(err.Error())))
			return nil
		}
		res.SetBody(body)
	}
	if len(res.Body()) > 0 {
		res.AppendHeader(sip.NewHeader("Content-Type", sdpType))
	}
	if agreed(res); !req.IsInvite() {
		_ = tx.Respond(res) // the far end asks again
		return nil
	}
	ack := d.awaitAck(ctx, res, tx)
	if ack != nil && offers {
		if err := d.line.Agree(ack.Body(), sourceOf(ack)); err != nil {
			d.end(fmt.Errorf("the far end's answer cannot be used: %w", err))
		}
	}
	return ack
}

// awaitAck repeats a yes until it is confirmed, as RFC 3261 has it. The library does so only for a dialog's first, and without end.
func (d *dialog) awaitAck(ctx context.Context, res *sip.Response, tx sip.ServerTransaction) *sip.Request {
	ctx, cancel := context.WithTimeout(ctx, 64*sip.T1)
	defer cancel()
	for again := sip.T1; tx.Respond(res) == nil; again = min(2*again, sip.T2) {
		select {
		case ack := <-d.acks:
			if ack.CSeq() != nil && ack.CSeq().SeqNo == res.CSeq().SeqNo {
				return ack
			}
		case <-time.After(again):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// signal finds the key in a body of application/dtmf-relay.
var signal = regexp.MustCompile(`(?im)^\s*signal\s*=\s*(1[0-5]|[0-9*#A-D])\s*$`)

func takeInfo(d *dialog, req *sip.Request, tx sip.ServerTransaction) {
	if found := signal.FindSubmatch(req.Body()); found != nil {
		key := found[1][0]
		if event, err := strconv.Atoi(string(found[1])); err == nil {
			key = line.Keypad[event]
		}
		d.line.Pressed(key)
	}
	respond(req, tx, sip.StatusOK, "OK")
}
