package cli

import (
	"io"
	"strconv"
	"unicode"
	"unicode/utf8"
)

// messageWriter is the standard error of every command. Messages can contain stored text and
// the names of files, so it escapes the characters that would drive a terminal.
type messageWriter struct{ output io.Writer }

func (w messageWriter) Write(message []byte) (int, error) {
	escaped := make([]byte, 0, len(message))
	for rest := message; len(rest) > 0; {
		character, length := utf8.DecodeRune(rest)
		if isInvalid := character == utf8.RuneError && length == 1; isInvalid || unicode.IsControl(character) && character != '\n' && character != '\t' {
			quoted := strconv.Quote(string(rest[:length]))
			escaped = append(escaped, quoted[1:len(quoted)-1]...)
		} else {
			escaped = append(escaped, rest[:length]...)
		}
		rest = rest[length:]
	}
	if _, err := w.output.Write(escaped); err != nil {
		return 0, err
	}
	return len(message), nil
}

// getUnescapedOutput returns the stream on which a progress bar can move the cursor.
func getUnescapedOutput(output io.Writer) io.Writer {
	if messages, isEscaped := output.(messageWriter); isEscaped {
		return messages.output
	}
	return output
}
