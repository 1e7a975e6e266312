package throng

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os/exec"

	"github.com/harborline/harborline/internal/auth"
)

// A Process is a Crowd in a program that calls Serve. It is sent the Plan and then a word to play, and answers each.
type Process struct {
	plan    Plan
	cmd     *exec.Cmd
	orders  io.WriteCloser
	answers *json.Decoder
}

// Start runs the program, which should end with the context of Fill and Play. It must be closed.
func Start(cmd *exec.Cmd, plan Plan) (*Process, error) {
	orders, inErr := cmd.StdinPipe()
	answers, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	return &Process{plan, cmd, orders, json.NewDecoder(answers)}, cmd.Start()
}

func (p *Process) ask(order any) (r Result, err error) {
	if err = json.NewEncoder(p.orders).Encode(order); err == nil {
		err = p.answers.Decode(&r)
	}
	return r, err
}

// Fill implements Player.
func (p *Process) Fill(context.Context) error {
	_, err := p.ask(p.plan)
	return err
}

// Play implements Player.
func (p *Process) Play(context.Context) (Result, error) { return p.ask("play") }

// Close ends the program.
func (p *Process) Close() {
	p.cmd.Process.Kill()
	p.cmd.Wait()
}

// Serve is the other end of a Process. Its calls go on until its input ends.
func Serve(ctx context.Context, keys *auth.Keys, in io.Reader, out io.Writer) error {
	orders, answers, plan := json.NewDecoder(in), json.NewEncoder(out), Plan{Config: Config{Keys: keys}}
	if err := orders.Decode(&plan); err != nil {
		return err
	}
	c, err := NewCrowd(plan)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Fill(ctx); err != nil {
		return err
	}
	if err := errors.Join(answers.Encode(Result{}), orders.Decode(new(string))); err != nil {
		return err
	}
	r, err := c.Play(ctx)
	if err = errors.Join(err, answers.Encode(r)); err == nil {
		_, err = io.Copy(io.Discard, in)
	}
	return err
}
