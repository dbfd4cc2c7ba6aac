CREATE NODE TABLE Symbol(id STRING PRIMARY KEY, name STRING, kind STRING, line INT64, size INT64, score DOUBLE, is_public BOOLEAN, hash INT64)
CREATE NODE TABLE File(path STRING PRIMARY KEY, language STRING, line_count INT64, package STRING)
CREATE REL TABLE Defines(FROM File TO Symbol)
CREATE REL TABLE Calls(FROM Symbol TO Symbol, weight INT64)
CREATE REL TABLE Imports(FROM File TO Symbol)
CREATE REL TABLE DependsOn(FROM File TO File)

// count nodes
MATCH (s:Symbol) RETURN count(*)

// count edges
MATCH ()-[:Calls]->() RETURN count(*)

// filter on an integer
MATCH (s:Symbol) WHERE s.size > 900 RETURN count(*)

// filter on three columns
MATCH (s:Symbol) WHERE s.kind = 'method' AND s.score < 0.25 AND NOT s.is_public RETURN count(*)

// lookup without an index
MATCH (s:Symbol) WHERE s.name = 'process_item_4242' RETURN s.id, s.line

// substring search
MATCH (s:Symbol) WHERE s.name CONTAINS '4242' RETURN count(*)

// substring search in keys
MATCH (s:Symbol) WHERE s.id CONTAINS 'Handler777' RETURN count(*)

// regular expression
MATCH (s:Symbol) WHERE s.name =~ 'parse_.*7' RETURN count(*)

// string function
MATCH (s:Symbol) WHERE upper(s.name) ENDS WITH 'ITEM_77' RETURN count(*)

// sum and average
MATCH (s:Symbol) RETURN sum(s.size), avg(s.score), min(s.line), max(s.line)

// arithmetic and CASE
MATCH (s:Symbol) RETURN sum(CASE WHEN s.size % 2 = 0 THEN s.line * 2 ELSE 1 END)

// top 10
MATCH (s:Symbol) RETURN s.id, s.size ORDER BY s.size DESC, s.id LIMIT 10

// top 10 by a string
MATCH (s:Symbol) RETURN s.name ORDER BY s.name DESC LIMIT 10

// deep page of a sort
MATCH (s:Symbol) RETURN s.hash ORDER BY s.hash SKIP 500000 LIMIT 10

// few groups
MATCH (s:Symbol) RETURN s.kind, count(*), avg(s.size)

// groups of two columns
MATCH (s:Symbol) RETURN s.kind, s.size, count(*) AS n ORDER BY n DESC, s.kind, s.size LIMIT 10

// many groups
MATCH (s:Symbol) RETURN s.name, count(*) AS n ORDER BY n DESC, s.name LIMIT 10

// distinct values
MATCH (s:Symbol) RETURN count(DISTINCT s.hash)

// edge property
MATCH ()-[c:Calls]->() WHERE c.weight > 5 RETURN sum(c.weight)

// join on a value
MATCH (a:Symbol), (b:Symbol) WHERE a.line < 100 AND b.line >= 1900 AND a.hash = b.hash RETURN count(*)

// most called symbols
MATCH (:Symbol)-[:Calls]->(s:Symbol) RETURN s.id, count(*) AS n ORDER BY n DESC, s.id LIMIT 10

// degree distribution
MATCH (s:Symbol)-[:Calls]->() WITH s, count(*) AS degree RETURN degree, count(*)

// calls between kinds
MATCH (a:Symbol)-[:Calls]->(b:Symbol) RETURN a.kind, b.kind, count(*)

// filters on both ends
MATCH (a:Symbol)-[:Calls]->(b:Symbol) WHERE a.kind = 'method' AND b.size > 990 RETURN count(*)

// unused symbols
MATCH (s:Symbol) WHERE NOT EXISTS { MATCH (s)<-[:Calls]-() } RETURN count(*)

// optional count
MATCH (f:File) OPTIONAL MATCH (f)-[:Imports]->(s:Symbol) WHERE s.kind = 'class'
RETURN f.path, count(s) AS n ORDER BY n DESC, f.path LIMIT 10

// 2-hop paths
MATCH (:Symbol)-[:Calls]->(:Symbol)-[:Calls]->(:Symbol) RETURN count(*)

// 2-hop paths with filters
MATCH (a:Symbol)-[:Calls]->(b:Symbol)-[:Calls]->(c:Symbol) WHERE a.size < 10 AND c.kind = 'class'
RETURN count(DISTINCT c)

// calls between packages
MATCH (f:File)-[:Defines]->(:Symbol)-[:Calls]->(:Symbol)<-[:Defines]-(g:File) WHERE f.package <> g.package
RETURN f.package, g.package, count(*) AS n ORDER BY n DESC, f.package, g.package LIMIT 10

// files that use a package
MATCH (f:File)-[:Imports]->(:Symbol)<-[:Defines]-(g:File) WHERE g.package = 'library7' RETURN count(DISTINCT f)

// triangles
MATCH (a:Symbol)-[:Calls]->(b:Symbol)-[:Calls]->(c:Symbol)-[:Calls]->(a) RETURN count(*)
// in Kuzu
MATCH (a:Symbol)-[x:Calls]->(b:Symbol)-[y:Calls]->(c:Symbol)-[z:Calls]->(a)
HINT (((a JOIN x) JOIN b) MULTI_JOIN y MULTI_JOIN z) JOIN c RETURN count(*)

// mutual calls
MATCH (a:Symbol)-[:Calls]->(b:Symbol)-[:Calls]->(a) RETURN count(*)

// mutually dependent files
MATCH (f:File)-[:Imports]->(:Symbol)<-[:Defines]-(g:File)-[:Imports]->(:Symbol)<-[:Defines]-(f)
WHERE f.package = 'library3' AND f.path <> g.path RETURN count(DISTINCT g)

// pairs of files by calls
MATCH (f:File)-[:Defines]->(:Symbol)-[:Calls]->(:Symbol)<-[:Defines]-(g:File)
RETURN f.path, g.path, count(*) AS n ORDER BY n DESC, f.path, g.path LIMIT 10

// paths through hubs
MATCH (f:File)-[:Imports]->(:Symbol)<-[:Calls]-(:Symbol)<-[:Defines]-(g:File)
WHERE f.language = 'language3' AND g.language = 'language5' RETURN count(*)

// symbols with one name
MATCH (a:Symbol), (b:Symbol) WHERE a.name = b.name AND a.id < b.id RETURN count(*)

// callers of a hub
MATCH (:Symbol {id: $hub})<-[:Calls]-(s:Symbol) RETURN s.kind, count(*)

// all reachable callees
MATCH (:Symbol {id: $symbol})-[:Calls*]->(s:Symbol) RETURN count(DISTINCT s)
// in Kuzu
MATCH (a:Symbol {id: $symbol})-[:Calls* SHORTEST 1..30]->(s:Symbol) RETURN count(DISTINCT s)

// callers within 3 hops
MATCH (a:Symbol {id: $hub})<-[:Calls*1..3]-(s:Symbol) WHERE s.id <> a.id RETURN count(DISTINCT s)
// in Kuzu
MATCH (a:Symbol {id: $hub})<-[:Calls* SHORTEST 1..3]-(s:Symbol) RETURN count(DISTINCT s)

// distances
MATCH p = shortestPath((a:Symbol {id: $symbol})-[:Calls*]->(s:Symbol)) RETURN length(p), count(*)
// in Kuzu
MATCH (a:Symbol {id: $symbol})-[p:Calls* SHORTEST 1..30]->(s:Symbol) RETURN length(p), count(*)

// EXISTS over a path
MATCH (f:File) WHERE f.package = 'library3' AND EXISTS { MATCH (f)-[:DependsOn*1..3]->(g:File) WHERE g.line_count > 4990 }
RETURN count(*)

// paths of up to 4 hops
MATCH (:Symbol {id: $symbol})-[:Calls*1..4]->(s:Symbol) RETURN count(*)
// in Kuzu
MATCH (:Symbol {id: $symbol})-[:Calls* TRAIL 1..4]->(s:Symbol) RETURN count(*)
