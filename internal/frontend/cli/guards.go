package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const emptyValueAnnotation = "regiondb.allows_empty_value"

var (
	urlPattern  = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)
	flagPattern = regexp.MustCompile(`^(--[a-z]|--$|-h$)`)
)

// allowEmptyValues exempts flags from checkFlagsAreNotEmpty. An empty value of
// such a flag must not widen what the command changes.
func allowEmptyValues(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		command.Flags().Lookup(name).Annotations = map[string][]string{emptyValueAnnotation: nil}
	}
}

// checkFlagsAreNotEmpty keeps an unset shell variable from selecting a flag's
// default, such as an unbounded range, every family or another cluster. An empty --certs is allowed.
func checkFlagsAreNotEmpty(command *cobra.Command) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		if _, isAllowed := flag.Annotations[emptyValueAnnotation]; !isAllowed && flag.Name != "certs" && (len(values) == 0 || slices.Contains(values, "")) {
			err = fmt.Errorf("--%s is empty; give it a value or omit the flag", flag.Name)
		}
	})
	return err
}

// checkValuesAreNotFlags refuses a flag whose separate value looks like a flag. An unquoted,
// unset shell variable leaves no argument, so its flag would take the next flag as its value.
func checkValuesAreNotFlags(root *cobra.Command, arguments []string) error {
	command, _, _ := root.Find(arguments) // The execution reports an unknown command.
	for index := 0; index+1 < len(arguments) && arguments[index] != "--"; index++ {
		name, isFlag := strings.CutPrefix(arguments[index], "--")
		if flag := command.Flag(name); !isFlag || flag == nil || flag.NoOptDefVal != "" {
			continue
		}
		index++
		if nextName, hasHyphen := strings.CutPrefix(arguments[index], "-"); flagPattern.MatchString(arguments[index]) || hasHyphen && command.Flag(nextName) != nil {
			return fmt.Errorf("--%s has no value, because %q follows it; if that is the value, write --%[1]s=%[2]q", name, arguments[index])
		}
	}
	return nil
}

// checkFlagsAreNotRepeated refuses a second value for a flag that takes one, which would replace
// the first. A repeatable flag implements pflag.SliceValue.
func checkFlagsAreNotRepeated(root *cobra.Command, arguments []string) (repetitionErr error) {
	command, commandArguments, _ := root.Find(arguments)
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.AddFlagSet(command.LocalFlags())
	flags.AddFlagSet(command.InheritedFlags())
	firstValues := map[string]string{}
	// This sets no flag, and the execution reports any other error.
	_ = flags.ParseAll(commandArguments, func(flag *pflag.Flag, value string) error {
		_, isList := flag.Value.(pflag.SliceValue)
		if first, isRepeated := firstValues[flag.Name]; isRepeated && !isList && (flag.NoOptDefVal == "" || value != first) {
			repetitionErr = fmt.Errorf("--%s takes one value for the whole command, but got %.64q and %.64q; give it once, or run one command per value", flag.Name, first, value)
		}
		firstValues[flag.Name] = value
		return repetitionErr
	})
	return repetitionErr
}

// checkPathsAreLocal refuses a URL, which the file system would take for a relative path.
func checkPathsAreLocal(paths ...string) error {
	if index := slices.IndexFunc(paths, urlPattern.MatchString); index >= 0 {
		return fmt.Errorf("%q is a URL, but only local paths are supported; mount the storage, or copy with its own tool", paths[index])
	}
	return nil
}

// confirmChange asks on a terminal whether to accept consequence, and fails elsewhere.
func confirmChange(command *cobra.Command, consequence string) error {
	if !isTerminal(command.InOrStdin()) {
		return fmt.Errorf("%s; nothing was changed, pass --yes to confirm", consequence)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s\nContinue? [y/N] ", consequence)
	answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
	if !slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer))) {
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}
