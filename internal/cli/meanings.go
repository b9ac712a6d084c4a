package cli

import (
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// One config file, or one set of variables, can serve several commands, and some flags' names mean
// different things to different commands: to the agent --host is its name, and to read it is a filter.
// This file decides which command such a setting is meant for, from the other settings beside it.

// sameEverywhere lists the flags that mean one thing to every command that has them.
var sameEverywhere = strings.Fields(`config check-config log-format log-level version store tls-dir insecure json format yes db tenant epoch
	endpoint s3-timeout cell replica witness-dir metrics-listen health-listen allow-group allow-volatile ca-dir out addr report plot`)

// sameWithin lists, for other flags, the groups of commands that agree on the flag's meaning. A
// group's first word covers its subcommands. To a command in no group, the flag has a meaning of its own.
var sameWithin = map[string][][]string{
	"dir":     {{"agent", "journal"}, {"store", "cell recover"}},
	"from":    {{"read", "windows", "bills"}, {"host retire", "host declare-lost"}},
	"to":      {{"read", "windows", "bills"}, {"archive"}},
	"state":   {{"deliver"}},
	"timeout": {{"read", "windows", "status", "cell", "host"}},
	"window":  {{"up", "cell init"}},
}

// twoMeanings lists the flags that two services take in different meanings, and whose wrong value nothing would show until
// data was deleted or work left undone. Such a setting is taken only where its source shows which service it is for.
var twoMeanings = map[string][2]string{"retain": {"store", "archive"}, "max-bytes": {"agent", "store"}, "dry-run": {"rescue", "deliver"}}

// otherService returns the service with which a command shares a flag of twoMeanings, or "".
func otherService(command, flag string) string {
	pair := twoMeanings[flag]
	if i := slices.Index(pair[:], command); i >= 0 {
		return pair[1-i]
	}
	return ""
}

// services are the commands that config files are written for.
var services = []string{"agent", "store", "tally", "rescue", "archive", "deliver"}

// commandSet has each command's flags, by name.
type commandSet map[string]map[string]*kong.Flag

func commandsOf(app *kong.Application) commandSet {
	set := commandSet{}
	for _, leaf := range app.Leaves(true) {
		flags := map[string]*kong.Flag{}
		for _, flag := range slices.Concat(leaf.AllFlags(false)...) {
			flags[flag.Name] = flag
		}
		set[commandName(leaf)] = flags
	}
	return set
}

// commandName is the words that a user types for a command, such as "cell init".
func commandName(node *kong.Node) string {
	switch {
	case node.Parent == nil:
		return ""
	case node.Parent.DefaultCmd == node:
		return commandName(node.Parent)
	}
	return strings.TrimSpace(commandName(node.Parent) + " " + node.Name)
}

// covers reports whether command is parent or one of its subcommands. The empty parent covers all.
func covers(parent, command string) bool {
	return parent == "" || command == parent || strings.HasPrefix(command, parent+" ")
}

// under returns the commands that parent covers, in order of name.
func (c commandSet) under(parent string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(command string) bool { return !covers(parent, command) })
}

func (c commandSet) has(command, flag string) bool { return c[command][flag] != nil }

// takes is has, for a value that may be the command's.
func (c commandSet) takes(command, flag, value string) bool {
	if flag == "to" && !fitsTo(command, value) {
		return false
	}
	return c.has(command, flag) && !commandLineOnly(c[command][flag])
}

// serviceOfTo returns the service that takes a value of --to, or "" for a time, which the other commands take.
func serviceOfTo(value string) string {
	switch scheme, _, _ := strings.Cut(strings.ToLower(value), ":"); {
	case slices.Contains([]string{"http", "https", "kafka", "stripe"}, scheme):
		return "deliver"
	case strings.Contains(value, "://"):
		return "archive"
	}
	return ""
}

// fitsTo reports whether a value has the form of the command's --to.
func fitsTo(command, value string) bool {
	if service := serviceOfTo(value); service != "" {
		return covers(service, command)
	}
	return !covers("archive", command) && !covers("deliver", command)
}

func sameMeaning(flag, a, b string) bool {
	return a == b || slices.Contains(sameEverywhere, flag) || slices.ContainsFunc(sameWithin[flag], func(group []string) bool {
		inGroup := func(command string) bool {
			return slices.ContainsFunc(group, func(parent string) bool { return covers(parent, command) })
		}
		return inGroup(a) && inGroup(b)
	})
}

// rivalFor returns a command for which source may set the flag in another meaning, or "" if there is
// none. With unclear, the source may just as well set it for the running command.
func (c commandSet) rivalFor(running, flag string, source map[string]string) (rival string, unclear bool) {
	if service := serviceOfTo(source[flag]); flag == "to" && !covers(service, running) {
		return service, false
	}
	// A tool reads a service's file as that service does: `journal verify` takes the agent's directory.
	own, candidates := running, slices.Concat(services, c.under(""))
	for _, service := range services {
		if c.has(service, flag) && sameMeaning(flag, running, service) {
			own, candidates = service, services
		}
	}
	for _, other := range candidates {
		if c.takes(other, flag, source[flag]) && !sameMeaning(flag, running, other) && c.speaksFor(source, flag, other, own) {
			return other, c.speaksFor(source, flag, own, other)
		}
	}
	if other := otherService(running, flag); other != "" && !c.speaksFor(source, flag, running, other) {
		if !c.configures(source, running) || c.configures(source, other) {
			return other, true
		}
	}
	// A host's name with nothing beside it is most likely the agent's, and as a filter it would hide other hosts' events.
	if flag == "host" && own == "read" && !c.speaksFor(source, flag, own, "agent") {
		return "agent", true
	}
	return "", false
}

// speaksFor reports whether source was written for command: it configures that command, and beside
// the disputed flag it sets one that command has and other lacks.
func (c commandSet) speaksFor(source map[string]string, disputed, command, other string) bool {
	for flag, value := range source {
		if flag != disputed && c.takes(command, flag, value) && !c.takes(other, flag, value) {
			return c.configures(source, command)
		}
	}
	return false
}

// configures reports whether source has a flag that among the services only command has, or else all
// of command's required flags. An agent's --dir and --listen do not also configure a replica.
func (c commandSet) configures(source map[string]string, command string) bool {
	if c.identifies(source, command) {
		return true
	}
	var required []string
	for name, flag := range c[command] {
		// A source with --join, which frees an agent of --host, has identified the agent above.
		if flag.Required || command == "agent" && name == "host" || command == "cell init" && name == "name" {
			required = append(required, name)
		}
	}
	givenTo := func(command string) bool {
		return !slices.ContainsFunc(required, func(flag string) bool {
			value, given := source[flag]
			return !given || !c.takes(command, flag, value)
		})
	}
	accountedFor := slices.Contains(services, command) && slices.ContainsFunc(services, func(other string) bool {
		return c.identifies(source, other) && givenTo(other)
	})
	return len(required) > 0 && givenTo(command) && !accountedFor
}

// identifies reports whether source has a flag that one service has, and no other.
func (c commandSet) identifies(source map[string]string, service string) bool {
	for flag, value := range source {
		takers := slices.DeleteFunc(slices.Clone(services), func(other string) bool { return !c.takes(other, flag, value) })
		if slices.Equal(takers, []string{service}) {
			return true
		}
	}
	return false
}
