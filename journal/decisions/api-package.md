# Only the API stays in io.balticrelay.node

The package had 107 files, of which 35 were public. Moving the other 72 to subpackages would have made one package cycle of all of
them: `BalticNode` called the internals, the internals threw `BalticException`, and eleven classes took `NodeEngine` as a service locator.

| Option | Result |
| --- | --- |
| Move the value types to a package below the API | Renames documented types. Rejected. |
| Make `BalticNode`, `NodeBuilder`, `Subscription` and `BatchRead` interfaces | Source-compatible, but a compiled application fails with `IncompatibleClassChangeError`. Rejected. |
| Make them abstract classes, and find the implementation through `ServiceLoader` | Source- and binary-compatible. Chosen. |

The API has 34 files. `NodeServices` is a record of the collaborators below posting, privacy and streams; `PrivacyHost` has the four
calls that private channels make upwards.

Costs: each method of `BalticNode` is declared in two files. An application that merges jars must keep `META-INF/services`; the R8 rules
in the jar keep the provider. A few members had to become public for the internals (`Cursor.markGap`, the constructors of
`BalticException`), because Java has no access level between package and public without `module-info`, which Android ignores.

A script did the move. It read from javac's attributed trees which declarations another package uses, so only those became public.
