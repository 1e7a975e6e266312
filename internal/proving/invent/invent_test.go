package invent

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/traces"
)

func TestInventedScenariosAreValidAndSeeded(t *testing.T) {
	trace := traces.Styles["3g"].Generate(1, time.Minute)
	draw := func(seed uint64) *scenario.Scenario { return Draw(seed, []*scenario.Trace{trace}) }
	twoWay := func(seed uint64) *scenario.Scenario { return TwoWay(seed, []*scenario.Trace{trace}) }
	for _, kind := range []func(uint64) *scenario.Scenario{draw, twoWay, Fault, Group, Jam, Satellite, Chaos, Population{}.Call, Population{BadRoutes: true}.Call} {
		for seed := range uint64(500) {
			s := kind(seed)
			if err := s.Validate(s.Name); err != nil {
				t.Fatal(err)
			}
			if !reflect.DeepEqual(s, kind(seed)) {
				t.Fatalf("%s differs from one draw to the next", s.Name)
			}
		}
	}
}

func TestAPopulationsVariantsHaveTheSameLinks(t *testing.T) {
	for seed := range uint64(50) {
		usual, variant := Population{}.Call(seed), Population{PlainEncoder: true, RelayFaults: true}.Call(seed)
		if len(variant.Events) != 1 || !variant.Parties[1].Encoder.KeyFramesOnly || !reflect.DeepEqual(usual.Links(), variant.Links()) {
			t.Errorf("%s is no variant of %s", variant.Name, usual.Name)
		}
	}
}

func TestBadRoutesLeaveOneCleanRelayAndChangeNothingElse(t *testing.T) {
	drawn := map[string]bool{}
	for seed := range uint64(200) {
		usual, bad := Population{}.Call(seed), Population{BadRoutes: true}.Call(seed)
		trouble := strings.TrimPrefix(bad.Name, usual.Name+"_")
		drawn[trouble] = true
		if !reflect.DeepEqual(usual.Parties, bad.Parties) || reflect.DeepEqual(usual.Core, bad.Core) {
			t.Fatalf("%s has other parties than %s, or the same routes", bad.Name, usual.Name)
		}
		for at := time.Duration(0); at < bad.Duration && trouble != Stepping; at += time.Second {
			clean := func(route scenario.Core) bool {
				toRelay := route.Between[1] == "tech" && route.Link.Policer == nil
				if !toRelay || route.Link.Trace == nil {
					return toRelay
				}
				now, _ := route.Link.Trace.At(at)
				return now == scenario.Conditions{Kbps: coreKbps}
			}
			if !slices.ContainsFunc(bad.Core, clean) {
				t.Fatalf("%s has no clean relay at %v", bad.Name, at)
			}
		}
	}
	if len(drawn) != len(RouteTroubles) {
		t.Errorf("drew %v, want each of %v", drawn, RouteTroubles)
	}
}
