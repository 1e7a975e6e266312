package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/cmd/internal/cli"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/gateway"
)

func init() {
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Let WHIP and WHEP tools on this machine join calls",
		Long: "Gateway serves WHIP and WHEP, and carries their H.264 or VP8, and Opus, over Harborline.\n" +
			"Run one beside each tool, whose bearer token is a join token. An end-to-end secret goes in HARBORLINE_SECRET.",
		Args: cobra.NoArgs,
	}
	var options harborline.Options
	f := cmd.Flags()
	listen := f.String("listen", "127.0.0.1:7480", "the `address` for WHIP and WHEP")
	// GStreamer will not send media to loopback. Only a session's own ICE password gets an answer here.
	media := f.String("media", "0.0.0.0:0", "the IPv4 `address` for WebRTC, over UDP")
	url := cli.URLFlag(f, new(string))
	optionFlags(f, &options)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if _, err := client.ParseURL(*url); err != nil {
			return err
		}
		options.Secret = []byte(os.Getenv("HARBORLINE_SECRET"))
		go gateway.Resubmit(cmd.Context(), options.Outbox, 15*time.Second)
		return serveGateway(cmd, *listen, *media, gateway.Dial(*url, options))
	}
	root.AddCommand(cmd)
}

func serveGateway(cmd *cobra.Command, addr, media string, dial gateway.Dialer) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenPacket("udp4", media)
	if err != nil {
		return err
	}
	g, err := gateway.New(dial, socket)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: g, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
	out := cli.NewLog(cmd.OutOrStdout())
	defer out.Close()
	fmt.Fprintf(out, "Send to http://%[1]s/whip, and watch from http://%[1]s/whep. Ctrl-C hangs up.\n", listener.Addr())
	if err = server.Serve(listener); errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	return errors.Join(err, g.Close())
}
