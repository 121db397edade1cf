# Flight SQL clients: a wrong time, an endless query and missing metadata

**Found by** an independent tester (a model) of the clients.

| Symptom | Cause | Fix | Test in `JdbcTest` or `JdbcValueTest` |
|---|---|---|---|
| `setQueryTimeout(Integer.MAX_VALUE)` failed a query at once | Its milliseconds overflow in Arrow's driver | That driver gets at most 24 days | `largestQueryTimeoutDoesNotExpire` |
| The parameter 24:00 became 00:00 in Arrow | `LocalTime` wraps | It is bound as `24:00:00`, and a time outside a day is refused. The same rule for `java.sql.Time` was undone: that class shows 24:00 as 00:00, and a tester found that a calendar's midnight then deleted too many rows | `bindsAnArrowTimeOfAtMost24Hours`, `bindsMidnightOfAnyDayAndDescribesTheExecutedQuery` |
| A query timeout ended no query after its first rows | Arrow's driver applies it only to the first batch | `RowTimeout` adds up the waits in `next`. A deadline would fail a slow reader, and a limit for each wait would end no endless result | `queryTimeoutEndsAQueryAfterItsFirstRows` |
| `SELECT ?` declared a string, and sent an integer | Flight SQL makes a prepared statement's schema a guess | After an execution, JDBC returns the result's metadata | `bindsMidnightOfAnyDayAndDescribesTheExecutedQuery` |
| Java ADBC's `getObjects` was empty | It lists only the schemas of listed catalogs | Clients other than JDBC get one unnamed catalog | `listsAnUnnamedCatalogExceptToJdbc` |
| Java ADBC 0.20.0 got UNAUTHENTICATED for prepared statements | [It omits the headers](https://github.com/apache/arrow-adbc/issues/3582) | None here | |

`setLong` where SQL requires an `INTEGER` stays refused. Binding it as an `INTEGER` where DuckDB infers one would make `quantity * ?` overflow.
