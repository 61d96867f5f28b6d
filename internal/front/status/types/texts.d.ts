// serveTexts in server.go makes this module.

export interface Language {
  tag: string;
  rtl: boolean;
  texts: Record<string, string> & { digits: string; language_name: string };
}

export const preferred: string;
export const languages: [Language, ...Language[]];
