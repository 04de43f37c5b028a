# W2002: the parser dropped parts of a statement, and misread escapes

Status: fixed

- **Found by:** a model that tested 0.6.0.
- **Symptom:** A cursor over `(SELECT … ORDER BY …) LIMIT 3` lost its order. `db.public.t` read the table `db`. `E'\v'` was a vertical tab, and a carriage return in a quoted name a line feed.
- **Cause:** The library's grammar and lexer have such defects, and `checkTokens` refused only those on its list.
- **Fix:** A scanner with PostgreSQL 15's lexical rules reads the text, and a matcher refuses every statement whose tree does not account for its tokens. The list is deleted.
- **Rejected:** See [the decision](sql-token-accounting.md).
- **Cost:** None that was measurable. Many refusals now quote the text at which the syntax is unsupported, and do not name the feature. A syntax error quotes the text before it, and has no byte offset.
- **Test:** `TestLostTokensAreRefusedInEveryStatement`, `TestLexicalRulesEqualPostgres` and `TestMutatedSyntaxEqualsPostgres` fail without the fix. `TestSupportedSyntaxIsAccepted` guards against needless refusals.
