# Running untrusted OpenDSS scripts

**Problem.** A model can write files (`Export`, `DebugTrace`, a shape's `Action`), start programs (`DOScmd`, `Set Editor`), load
libraries (`UserModel`) and read any file (`Redirect`, `file=`). The engine's switches stop only the programs.

| option | outcome |
|---|---|
| Search the text for forbidden words | Not built. `u=x`, a positional value after `d=1`, `~ shaft=x` and `@variable` all avoid it |
| Kernel isolation (Landlock, seccomp, namespaces) | Not built. It depends on the host's kernel and privileges, and does not repair Windows paths. It remains the right second layer against memory-safety bugs in the engine |
| Repair a scratch copy of the tree | Not built. It needs the same parser, and the engine would still resolve the paths |
| **Flatten the model and write each command again** | Chosen |

Flattening gives the sandbox, Windows path resolution, the list of files for a bundle, the source digest and a
self-contained export from one pass.

The risk is a difference between our parser and the engine's. Three things limit it:

- The output uses full command and property names, and `~` becomes `Edit class.name`, so the engine never resolves an abbreviation
  or an active object for a class that has a dangerous property.
- A property-based test compares the tokenizer with the engine's own. It found one difference: trailing space inside an
  unclosed quote.
- A test compares the screened properties with the `IsFilename` flags of the engine's schema, so an engine upgrade
  that adds one fails the build.

Lines of passive classes with no `=` inside a quoted value, and DER lines with only common properties, skip the tokenizer.

## Bundles

Real trees use `..` and absolute paths. Rewriting them on the client would make error messages point at files that
the user does not have. A bundle instead stores each file under its absolute path, and the server treats the unpacked
directory as `/`. References mean the same on both sides, none can leave the bundle, and messages show the user's own paths.
The full-scale grid packs to 59 MB. `tarfile` reads an extended header of any declared size into memory, so the reader has a
byte limit per header.
