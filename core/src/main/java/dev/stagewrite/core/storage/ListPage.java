package dev.stagewrite.core.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing. A page can be short or empty; only a null {@code nextToken} ends the
 * listing.
 *
 * @param objects the objects on this page
 * @param prefixes the child prefixes, in a listing of direct children
 * @param nextToken the token of the next page
 */
public record ListPage(
    List<ObjectInfo> objects, List<Location> prefixes, @Nullable String nextToken) {}
