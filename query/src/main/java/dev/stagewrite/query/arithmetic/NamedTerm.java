package dev.stagewrite.query.arithmetic;

/** A column of a select list. */
record NamedTerm(String name, Term term) {}
