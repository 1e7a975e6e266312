//go:build wasip1

package main

import "github.com/harborline/harborline/internal/endpoint"

//go:wasmexport setDecoders
func setDecoders(_ float64, codecs uint32) { party.SetDecoders(endpoint.Codecs(codecs)) }

//go:wasmexport decodable
func decodable() uint32 { return uint32(party.Decodable()) }
