package io.stillframe.archive;

import java.util.Set;

/** A way to read which backups a collection has. */
interface Views {
    /** Also reads these backups' manifests. One that was read before is not read again, until it is forgotten. */
    View view(Scope scope, Set<String> ids);

    default View view(Scope scope) {
        return view(scope, Set.of());
    }
}
