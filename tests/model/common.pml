/* Macros that all models use. */

/* -DREMOVED_RULE=NAME removes one rule. Each model numbers its rules from 1. */
#ifndef REMOVED_RULE
#define REMOVED_RULE 0
#endif
#define HAS_RULE(rule) (REMOVED_RULE != rule)
/* A condition that only `rule` imposes. */
#define REQUIRE(rule, condition) (!HAS_RULE(rule) || (condition))

/* A conditional that does not block. */
#define IF(condition) if :: (condition) ->
#define END :: else fi
#define RAISE_TO(variable, value) variable = ((value) > variable -> (value) : variable)

#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define INSERT(set, index) set = set | BIT(index)
#define ERASE(set, index) set = set & ~BIT(index)
#define IS_SUBSET(left, right) (((left) & ~(right)) == 0)
#define COUNT_BITS(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
